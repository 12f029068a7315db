# An overloaded shard with alarms served a third of what it could

**How it showed.** Seed 107243069933375557 of `TestMixedFeatures` had a surge and alarms, and answered 122 calls where a node can carry 750. Alarms were then taken out of surges, on the guess that their Saves had used the time.

**Cause.** That guess explains only the smaller part. The floor counted only calls, and 15 of 16 such seeds missed it, most with about 550. That was the test's fault, and it now counts runs of alarms too.
But 8 of 48 seeds still served only 185 to 519. In the two that were traced the leader took about 120 Saves a second, and in the one where they could be told apart some two in three were repeats.

A gateway keeps the leader's queue short by refusing calls. Alarms pass no gateway, and the ringer takes a ring that is unanswered for 75 ms for a slow hook, and goes on to the next.
Once the queue was longer than 400 ms, hosts repeated their Saves, which kept it long. The gateways then refused nearly every call. With `resendEvery` at 4 s as an experiment, all of 100 seeds met the floor.

No call timed out, and none was wrongly answered. The simulator charges a repeated Save as much as a new one, which overstates its cost. This has not been measured on real processes.

**Fix.** A leader takes a host's frames in order. So neither host repeats a question while the leader is still answering Saves that were sent before it (`sdkcore/host/actor.go: stillAhead`, `core/question.ts`).
It is repeated as before once a later Save has been answered, or none for 400 ms. A longer fixed wait, or one that follows how long Saves have lately taken, would delay every Save that is really lost.
Surges in the simulator have alarms again.

**Tests.** `TestASurgeWithAlarmsKeepsItsThroughput` in `test/sim` passes all of its 100 seeds. It runs them all in the soak, and otherwise the first few. That was checked independently: the floor is the same, and the first seed fails without the fix.
`TestASaveIsNotRepeatedWhileEarlierOnesAreBeingAnswered`, which has a mutant, and `question.test.ts` show the rule.

**Cost.** A Save that is lost behind a long queue is repeated only when the queue has passed its place. The ringer is unchanged, so under overload alarms still go before the calls that gateways refuse.

The test's two seeds of the short run were checked independently: they fail without the fix.
