# An interrupted recovery erases older state

**Open.**

**How it shows.** In mixed seed 5503979458586915081 an actor stayed held, with the message that a restore had been interrupted. None had, and no backup had the actor.

**Cause.** Its home had gone back to old disks. A recovery [writes its pages in place](../recovering-from-a-copy.md), so the first erases the home's own older state. The holder then lost its disks too.
The actor has half of a state, and is held as after an interrupted restore. No release ends that hold.

**A fix** would write the pages beside the old state, as a move does, which needs the placement to name a copy.

**Test.** `TestARecoveryWhoseHolderIsLostLeavesTheOlderState`.
