# The release of a lost datacenter freed a file that an earlier loss needed

A tester of [restore-frees-newer-file](restore-frees-newer-file.md) found it, on separate processes.

**How it showed.** An actor lost a write when b's disks went back, was restored from an older file, and moved to c. Then c was declared lost, and an operator released only c, without restoring the actor.
The next backup of a replaced the only file with that write, though b's loss had not been released. Without c's loss, the file was kept.

**The cause.** Only the actor's note named b's loss, and that is part of the state, which the next loss can take. The binding's stays had stood in for it in [the same case with old disks](second-loss-frees-file.md), but an adoption clears those (`shard/directory/lost.go`).

**The fix.** Each home adds the actor's losses there to its binding when it moves on (`shard/home/move.go`, `Binding.past_losses`). Only a destroy clears that list. A file is kept until every loss on it that came after the file is released, for an orphan too (`shard/home/earlier.go: check`).
A loss that shows only after the move is not on the list. The stays show those until an adoption. From then on, any late loss of a datacenter that the actor has ever left keeps the file (`shard/home/earlier.go: pastLosses`).
The list holds no actor, and decides nothing about its state.

That one rule also covers restore-frees-newer-file and second-loss-frees-file. Their rules remain for actors that an older build has moved, so no file is replaced that was kept before.

**Options that lost.** Keeping the stays would mark the adopted actor for late losses of state that it no longer has, and `--afresh` for c alone would no longer start it.
Adding them to the binding's lost lives would hold the actor itself for rejoins that lost nothing.

**Tests.** In `internal/shard`: `TestTheReleaseOfALostDatacenterFreesNoFileThatAnEarlierLossNeeds` and `TestAFileIsKeptForALateLossThatShowsAfterAnAdoption`, each with a mutant, and `TestTheReleaseOfALostDatacenterFreesAFileThatNoEarlierLossNeeds`.
The mutants of the two older rules are now caught by `TestAFileIsKeptForAnActorThatAnOlderBuildHasMoved`. On separate processes, the first case now keeps the file until b's release, and no longer.

**Cost.** A new field in the binding, of about a byte for each datacenter, only for an actor that has moved after a loss. An older build passes it on and does not read it, so neither the protocol nor the data folder has a new version.
After an adoption, a file no longer shows which of those losses came before it. Such a file may also wait for their release. So does a file from before a loss whose actor has been overwritten and has moved.

**Attacked.** A tester followed the first loss with five random series of nine moves, writes, restores, overwrites, old disks, empty disks and declarations, on separate processes, and released every loss but the first.
The file was kept after each step, and replaced after the last release. The tester also found the replaced test as strict as the old one, and saw the two mutants of the older rules caught.
