# A scheduled backup replaced the only file with an actor that had moved and lost its state

It is what [empty-backup-replaces-good](empty-backup-replaces-good.md) and [backup-precedes-witness](backup-precedes-witness.md) left. A tester of the operator's tools found it, in two forms.

**How it showed.** An actor moved from a to b, and only a's file had it. Then b lost its disks, or was destroyed and not yet declared lost. Once `--round` had passed, a's next backup was whole without the actor, and replaced that file.
If b's disks went back to before the move, that happened within the round too. The actor's state was gone for good.

**The cause.** A file was judged by the homes that its actors were read in, and only by those that the new backup read as well. But only an actor's present home knows that it has lost the actor.

**The fix.** Before a file is replaced, the command asks the present home of every actor in it (`ops/backup/check.go`, `shard/home/earlier.go`). The file is kept, and the new one gets `.after-loss` added to its name, unless each actor has been destroyed or its home knows of no unreleased loss that matters.
For an actor that has stayed, the file's beats decide that, as before. For one that has moved, any loss matters that came after its copy was made. A home that does not answer keeps the file.

**Options that lost.** Asking only about the actors that the new backup lacks: one that has started afresh is in the new backup, and still needs the old. It would also need the keys of a whole file in memory.
Dropping the older rule, that a backup is not whole if it lacks a held actor which once lived in its datacenter: only that rule warns those who write to the standard output, or to a new name each time.

**Tests.** `TestAFileIsKeptForAnActorThatHasMovedAndLostItsState`, `TestAFileIsKeptWhileTheHomeOfOneOfItsActorsDoesNotAnswer`, `TestAFileIsKeptForWritesThatAnotherHomeHasLost` and `TestAFileThatNoActorNeedsIsReplaced` in `internal/shard`.
`TestABackupAsksThePresentHomesOfTheActorsInTheFileThatItReplaces` in `internal/ops/cli`. `TestACheckAsksAboutEveryActorAndHoldsFewAtOnce` in `internal/ops/backup`.

**Cost.** A backup that replaces a file asks one more question for each record of that file, twelve at a time, and one of each other home that the record's actors are in. These read no state, and memory holds only their keys.
While a datacenter does not answer, the backups of those whose files have its actors fail, and each leaves one more file. `Backup` and `Location` have new fields. The file's format is the same.

**Attacked.** A tester of backups ran scheduled backups on separate processes through some 50 losses: old disks, empty disks, and datacenters that were declared lost and replaced, with moves and releases in between. No backup failed after a release.
Nor did any of 114 under constant moves, destroys and power cuts. One hole was found, and is fixed: [restore-frees-newer-file](restore-frees-newer-file.md).

**What that left.** An actor that was intact in its new home left the old home's file after a round, whether or not the new home had been backed up. It was then in no file. A reading of the documents found that.

**The second fix.** The command cannot see other datacenters' files, so the cluster remembers. Once a whole backup is saved, the command tells each shard (`ops/backup/notice.go`), which tells the other datacenters (`shard/directory/bulletins.go`).
A backup covers every actor that has ever left its datacenter, until the present home has a whole backup from after the actor's last move. Two clocks are compared, so that must be later by an hour, or by the round if that is shorter.

| Rejected | Why |
|---|---|
| A shard counts a backup once it has been read to its end | A backup that always fails to be saved would count. |
| Keep the old file, and fail | It would fail for ever where one datacenter is never backed up, and the actor's copy would get ever older. |

**Its cost.** One more question for each shard, and about 10 bytes in each `Renew`. If a datacenter is never backed up, the actors that have gone there are read over the wide area in each backup of their former homes, which fail while it is away.

**Its test.** `TestAMovedActorStaysInABackupUntilItsNewHomeHasOne`. `TestABackupLeavesOutAnActorThatLeftBeforeTheRound` required the bug, and now backs up the new home first.
