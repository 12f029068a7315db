# The simulator's backups were dated in 1970

**How it showed.** Mixed seed 31543893384440940 failed with "counts 8, which no backup of its from that time does". The backup was of state that a rollback had left, and so had that loss's time. The hook was given the backup's own time instead.

**Cause.** A restore gives the earlier of the two, which is right. But the simulator's operator gave a backup the nanoseconds since the run began, where Berth takes Unix milliseconds, while losses were dated in 2030.
So every backup also looked older than whatever a loss had left, and a restore hardly ever replaced that.

**Fix.** Backups are dated by the simulator's true wall clock, at most one in a millisecond (`test/sim/operator.go: backUp`). The checker takes a backup's own time for marked state only if the mark is later, as it is after a clock that was ahead. That change was checked independently.

**Test.** The seed is in `TestSeedsThatOnceFailed`, though it now takes another course.
