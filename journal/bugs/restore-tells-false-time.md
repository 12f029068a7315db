# A restore told an actor a false time

**How it showed.** A backup was taken after a loss and before its witness returned. A later restore told the hook that the state was complete up to the backup's time, though it lacked earlier writes.

**The cause.** A file knew only of the losses that had shown when it was taken.

**The fix.** A backup records each actor's stays, as a move does. A restore lowers the time for every late loss that falls within one (`shard/home/restore.go: startRestore`). That compares lives, and no clocks.

**Test.** `TestARestoreTellsOfALossThatShowedAfterItsBackup`.

**Cost.** About ten bytes in a backup for each actor whose home has rejoined while it lived there.

**Limit.** The home must have heard of the loss by the time of the restore.
