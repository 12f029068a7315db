# A surge with alarms could cost a node two thirds of its throughput

It is older than the standby copy: `fd41856e` fails most of the same seeds.

**How it showed.** One mixed seed in 2,500 failed in its surge, and failed with the standby off too. Its features were a surge, alarms, the real store, nodes short of memory and handovers.
With just those, 7 or more of 32 seeds fail, in either release. A node serves 250 to 450 calls and alarms of the 750 that it can carry, or fails a call as `unavailable` or `timeout` where it should refuse it. No promise about state broke.

**What was first known.** Eight seeds of a surge with handovers alone passed, and so did eight with short memory alone. Of eight with alarms and short memory, one had its final sweep refused as `overloaded` (seed 2534374302023683; not tried on `fd41856e`).
So alarms are the likely ingredient, as in [alarms-deepen-overload](alarms-deepen-overload.md), whose test uses the model of the store.

**Cause.** It needs only a surge, alarms and the real store, with which 6 of 32 seeds failed. In their traces the leader took two to five repeats of Saves for each new one.
The earlier fix holds repeats back while the leader still answers older Saves. But on the real store the followers' acknowledgements wait in the node's queue too, so answers come in bursts, a queue's length apart.
Once that was over 400 ms, each host took its leader for silent and repeated every Save, which kept the queue long.

**The fix.** To a silent leader a host repeats only its newest Save, as TCP probes with its last segment. The answer to that one shows that every older Save without an answer is lost, and those are then repeated at once.
They wait for at most 3.2 s, in case the newest is never answered, and not at all after a new connection or term. To probe with the oldest would not do: its answer says nothing of the others.

**Cost.** When a cut has lost many Saves, all but one are repeated a round trip and a tick later. It has not been tried on real processes under a surge.

**Tests.** `TestASurgeWithAlarmsKeepsItsThroughputOnTheRealStore` in `test/sim` passes unchanged, and so do 64 seeds with only the three features. `TestOnlyTheNewestSaveIsRepeatedToASilentLeader` and `question.test.ts` show the rule.
