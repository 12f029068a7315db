# An overloaded shard with alarms serves a third of what it could

**Open.**

**How it showed.** Seed 107243069933375557 of `TestMixedFeatures` had a surge and alarms, and answered 122 calls where a node can carry 750. Alarms were then taken out of surges, on the guess that their Saves had used the time.

**Cause.** That guess explains only the smaller part. The floor counted only calls, and 15 of 16 such seeds missed it, most with about 550. That was the test's fault, and it now counts runs of alarms too.
But 8 of 48 seeds still serve only 185 to 519. In the two that were traced the leader took about 120 Saves a second, and in the one where they could be told apart some two in three were repeats.

A gateway keeps the leader's queue short by refusing calls. Alarms pass no gateway, and the ringer takes a ring that is unanswered for 75 ms for a slow hook, and goes on to the next.
Once the queue is longer than 400 ms, hosts repeat their Saves, which keeps it long. The gateways then refuse nearly every call. With `resendEvery` at 4 s as an experiment, all of 100 seeds met the floor.

No call timed out, and none was wrongly answered. The simulator charges a repeated Save as much as a new one, which overstates its cost. This has not been measured on real processes.

**A fix** should have the ringer slow down with the leader's queue, or hosts wait for as long as Saves have lately taken. Neither has been tried. A longer fixed wait would delay every Save that is really lost.

**Test.** `TestASurgeWithAlarmsKeepsItsThroughput` in `internal/sim`, which is expected to fail. Other surges have no alarms until then.
