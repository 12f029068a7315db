# A slow read stops a replicated actor's reads in a cut

**This bug is open in part.** Found by an outside check of clients' records under faults. While a replicated kind's home was cut off, a read of 1.2 s failed as `not_replicated`, and so did the quick read after it. Nothing had written. It showed in 2 of 2 runs, in both SDKs.
Those runs came before [another fix](replicated-read-has-one-copy.md), since which such an actor stops answering reads 3 s into a cut anyway.

**Cause,** by reading only. The gateway repeats a slow call, so the read saves a fence (`sdkcore/host/fence.go: saveFence`). That cannot be copied, and later reads wait for it.

**Fix.** Both hosts note the latest run of Saves that hold only fences. A read that would wait only for those goes to the front of the held results, and leaves at once (`passesFences`, `awaitsOnlyFences`).
A fence is no part of what it has seen. A write before or among those Saves still holds it, and so does a fence that could not be sent at once. It costs two numbers for each busy actor.

**What is left.** The slow read itself must wait: if it were answered and its home then failed over, a late attempt could write.

**Tests.** `TestAReadDoesNotWaitForTheCopyOfAnothersFence` and its like in `replicated.test.ts` failed before. `TestAReadWaitsForTheCopyOfAWriteAmongFences` guards the other side.
`TestASlowReadIsAnsweredWithNoCopy` is expected to fail. The outside check has not been run again.
