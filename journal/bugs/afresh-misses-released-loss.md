# A release with `--afresh` succeeded, and did nothing

**How it showed.** The simulator's operator was given the flag, and 3 of its first 1,400 seeds failed with "has lost state, and nothing wakes it".
A loss had been released without the flag. It was then released with it, in a datacenter that had just rejoined. The command succeeded, no actor was woken, and those with no hook went on answering `state_lost`.
Nothing showed that, since the hold was already gone.

**Cause.** A release covers the lives of which its datacenter has heard a beat. That one had heard none yet of the life that followed the loss, though the decision that it had just read named that life.

**Fix.** The losses so far include those that have been released (`shard/directory/hold.go: livesSoFar`). A loss that is neither released nor heard of is still left out, as it must be: see [the release that covered an unseen loss](release-covers-unseen-loss.md).

**Tests.** `TestALaterReleaseStartsAfreshALossOfWhichItsDatacenterHasNotHeard` in `internal/shard`. The mutant is `directory_forgets_released_losses`.

**Cost.** None.
