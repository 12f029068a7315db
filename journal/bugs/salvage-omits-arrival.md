# Salvage left out an actor whose only copy was arriving in a move

It is what [salvage-ignores-move](salvage-ignores-move.md) left. A tester of the operator's tools suspected it, and a test of the shard confirmed it.

**How it showed.** An actor moved from a to b. The others decided the move without b, and a erased its state. Then b was lost. Salvage of b's disk succeeded, and neither had nor named the actor, though that disk had the only copy.

**The cause.** Salvage read only the actors that the disk's bindings had as homed there. Nor did the disk say how old an arriving copy was.

**The fix.** The first page of a move says when the copy began, which version of host had run the actor, and its stays (`CopyOrigin`). The next home saves that with the arrival.
Salvage reads every arrival that is whole, and dates it by that time (`shard/home/salvage.go: readArrival`). The actor had been stopped by then, so the date is also right if the move was given up and the actor went on.
A copy that lacks a page is left out, since no move can have been proposed with it. One that an older build has sent or saved is named as left out, and the command exits with an error.

**Tests.** `TestSalvageReadsAnActorThatWasArriving`, `TestSalvageDatesAnAbandonedCopyByItsMove`, `TestSalvageLeavesOutACopyThatLacksAPage` and `TestSalvageNamesAnArrivingActorThatAnOlderBuildHasNotDated` in `internal/shard`, with two mutants.
On separate processes, a datacenter was killed amid constant moves of 40 actors, salvaged and restored. Without the fix one actor was left with no state, and with it none was.

**Cost.** About 12 bytes more in a move's first page and in its arrival. Both fields are optional, so no version changes. Salvage makes one more read for each actor of another datacenter.

**Attacked.** A tester had the old home crash once 20 whole copies had arrived, let the actors write on, and then restored the salvaged copies with newer backups, on separate processes. No copy replaced newer state.
But with callers, a copy [was restored first and shut the backup out](abandoned-copy-goes-first.md). And for a copy that an older build had sent, salvage exited with success, and blamed a missing file.
Both are fixed. `TestSalvageFailsIfItLeavesOutAnActor` in `internal/ops/cli` shows the second, with a mutant.
