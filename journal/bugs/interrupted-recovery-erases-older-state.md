# An interrupted recovery erases older state

**Open.**

**How it shows.** In mixed seed 5503979458586915081 an actor stayed held, with the message that a restore had been interrupted. None had, and no backup had the actor.

**Cause.** Its home had gone back to old disks. A recovery [writes its pages in place](../recovering-from-a-copy.md), so the first erases the home's own older state. The holder then lost its disks too.
The actor has half of a state, and is held as after an interrupted restore. No release ends that hold.

**A fix** would write the pages beside the old state, as a move does, which needs the placement to name a copy.
Today the binding alone names it (`states.Of`, in about a hundred places, the backup's reader among them), so that is a new format on disk.

| Smaller fix | Why not |
|---|---|
| Keep the pages in memory until the last | An actor may have 10 GiB, and a shard fetches 32 at a time. A cap would pass the test, and leave the bug to the actors whose fetches take longest. |
| Write them aside, and then copy them into place | It is sound only if a new leader finishes that second step. So it needs a record on disk, which recovery now does without, a sweep for abandoned pages, and twice the writes. |
| Decide a binding with a new generation, as a move does | The generation is what says that an adoption counts, and it changes only with the home's life, which says that a loss affects the actor. |
| Let a release end the hold | The state is lost all the same. |

**Test.** `TestARecoveryWhoseHolderIsLostLeavesTheOlderState`.
