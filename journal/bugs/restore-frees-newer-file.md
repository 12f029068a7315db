# After a restore from an older file, a scheduled backup replaced the newer one

It is what [backup-drops-moved-actor](backup-drops-moved-actor.md) left. A tester of backups found it.

**How it showed.** An actor wrote in a, which was backed up, and moved to b, whose disks went back to before that. An operator restored b's own file, which was older, and the actor moved to c.
The next backup of a then succeeded and replaced the only file with that write, though b's loss had not been released. Without the move to c, the file was kept.

**The cause.** A home knew of an earlier home's loss by the actor's note, or by its having no state. A restore gave it state, and a note that named no loss.

**The fix.** A restore's note names the losses that came before it (`shard/home/restore.go: fill`). They only keep files: restored state still needs no release. An overwrite names none, since it counts as newer than every earlier file.

**Test.** `TestAFileIsKeptForAnActorThatWasRestoredFromAnOlderOne` in `internal/shard`.

**Cost.** A file from before a loss is kept until the release, even if its actors have been restored from it and have moved on.
The note cannot tell which of the actor's earlier homes had the loss. If another had to rejoin since the file was taken, the file waits for that one's release too, or for a release with no name.

**Attacked.** On separate processes the file was kept until b's release. But a second loss of the same actor erased the note, and the release of that alone then freed the file.
That is [fixed for old disks](second-loss-frees-file.md), and [for a home that is declared lost](lost-home-frees-file.md).
