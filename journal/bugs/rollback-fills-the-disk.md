# A rollback to before a restart filled the disk with states that were set aside

Found by an outside test of [the fix that sets a home's own state aside](returned-home-erases-its-writes.md), which had caused it. No release has it.

**How it showed.** A home with less free room than state went back to a snapshot from before a restart. It set aside each actor's own state until the disk was full. None of 40 actors came back, and others' writes failed.

**Cause.** The generation jumps at a restart, and the home could not tell that the copy had come from its own state by Saves.

**Fix.** A holder keeps, in the copy's record, the revision before each of the last four jumps: the base of a delta that jumps, or the ancestors that come with a whole state. The home sets nothing aside if its state leads to one of those with no jump (`shard/standby/hold_own.go`).

**Why that erases no only copy.** An ancestor is a state from which Saves led to this very copy: either the holder applied them to it, or [the sender recorded that](release-erases-only-copy.md). A whole state replaces the list, so none outlasts a recovery's jump.
The own state is at or before that ancestor in one range of generations, which is the rule by which a holder has always replaced a copy. One with a write that the standby never had is above the ancestor, and is set aside.

**Cost.** Up to about 100 bytes in a copy's record, only after `berth upgrade finish`: a holder of 0.2.0 would leave the list in the record of another state.

**Limits.** States are still set aside, and need the room, if the rollback is to before five restarts with writes, or before one that came before `berth upgrade finish`. A disk that those fill keeps the recoveries waiting until it is made larger, or for 7 days.

**Also found.** A salvage dated such a state 1970, since its date came from a field that the end of the rejoin clears. It now has the date of the loss. A state that a former home keeps, of a move that its disks do not show, still has none: recoveries read that date too, and those disks do not know when the others began to write.

**Tests.** `TestARollbackToBeforeARestartSetsNothingAside`, and for the other direction `TestARestartOnOtherDisksLetsNoCopyPassForTheLaterState`. `TestAHomeThatGetsItsDisksBackSetsAsideWhatItsRecoveryReplaces` checks the date.
