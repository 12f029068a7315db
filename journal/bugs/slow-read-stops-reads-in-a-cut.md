# A slow read stops a replicated actor's reads in a cut

**This bug is open.** Found by an outside check of clients' records under faults. While a replicated kind's home was cut off, a read of 1.2 s failed as `not_replicated`, and so did the quick read after it. Nothing had written. It showed in 2 of 2 runs, in both SDKs.
Those runs came before [another fix](replicated-read-has-one-copy.md), since which such an actor stops answering reads 3 s into a cut anyway.

**Cause,** by reading only. The gateway repeats a slow call, so the read saves a fence (`sdkcore/host/fence.go: saveFence`). That cannot be copied, and later reads wait for it.

**Left to try.** Let a read's reply leave without waiting for the copy of a Save that holds only a fence. A repeat after a failover would then need another way to be stopped. That has not been tried.

The slow read itself must wait: if it were answered and its home then failed over, a late attempt could write. Only the reads after it could be spared, for the 2 s until they stop anyway. Both SDKs' hosts release results in the order of their Saves, so each would need a second line for reads.

**Test.** `TestAReadDoesNotWaitForTheCopyOfAnothersFence` shows the second half, and is expected to fail.
