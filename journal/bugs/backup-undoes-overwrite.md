# An earlier backup brought back the state that an overwrite had discarded

It is what [older-backup-prevails](older-backup-prevails.md) left. A tester of the operator's tools found it.

**How it showed.** An operator backed up an actor with a bad write, overwrote it from an earlier file, and backed it up again. After a loss, a restore of the last two files gave the actor the bad write.
A plain restore of the file with the bad write did the same with no loss at all. Both succeeded.

**The cause.** The overwritten state was ordered by the time of the file that it came from, and later backups kept that time while the actor wrote nothing.

**The fix.** An overwrite is ordered by the time at which it finishes (`shard/home/restore.go: fill`). The actor is still told the time of the file.

**Test.** `TestAnEarlierBackupDoesNotUndoAnOverwrite` in `internal/shard`.

**Cost.** To undo an overwrite takes another.

**Limits.** That time is the node's, and a backup's was the operator's. [Revisions now order them](clocks-order-backups.md), with no clock.

**Attacked.** A tester of backups followed an overwrite with a move, empty disks, a salvage, and disks that went back to before it and to after it, on separate processes. The discarded state never came back, in either order of the files.
