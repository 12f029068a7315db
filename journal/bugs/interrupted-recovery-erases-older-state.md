# An interrupted recovery erased older state

**How it showed.** In mixed seed 5503979458586915081 an actor stayed held, with the message that a restore had been interrupted. None had, and no backup had the actor.

**Cause.** Its home had gone back to old disks. A recovery wrote its pages in place, so the first erased the home's own older state. The holder then lost its disks too.
The actor had half of a state, and no release ended its hold.

**Fix.** The pages are [staged beside the older state](../swapping-states.md) until the last has come. That page has the options. To let a release end the hold would have lost the state all the same.

**A wrong guess.** We first took it that a fix needs the placement to name a copy, and that copying staged pages into place was the worse way. But every reader already knew how to wait for a recovery, so that second step needed only one new condition.

**Tests.** `TestARecoveryWhoseHolderIsLostLeavesTheOlderState`, those in `swap_test.go`, mutants, and on real processes `TestAHugeActorKeepsItsOlderStateIfItsRecoveryIsInterrupted`.
