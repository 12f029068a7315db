# A surge with alarms can cost a node two thirds of its throughput

**Open.** It is older than the standby copy: `fd41856e` fails most of the same seeds.

**How it showed.** One mixed seed in 2,500 failed in its surge, and failed with the standby off too. Its features were a surge, alarms, the real store, nodes short of memory and handovers.
With just those, 7 or more of 32 seeds fail, in either release. A node serves 250 to 450 calls and alarms of the 750 that it can carry, or fails a call as `unavailable` or `timeout` where it should refuse it. No promise about state broke.

**What is known.** Eight seeds of a surge with handovers alone passed, and so did eight with short memory alone. Of eight with alarms and short memory, one had its final sweep refused as `overloaded` (seed 2534374302023683; not tried on `fd41856e`).
So alarms are the likely ingredient, as in [alarms-deepen-overload](alarms-deepen-overload.md), whose test uses the model of the store. The cause has not been looked for, and it has not been tried on real processes.

**Test.** `TestASurgeWithAlarmsKeepsItsThroughputOnTheRealStore` in `test/sim`, which is expected to fail.
