# A restore told a false time after a second copy

It is where [false-vouch-loss-untold](false-vouch-loss-untold.md) met backups.

**How it showed.** After a false vouch an actor ran in its old home too, and took writes there. Its true home was backed up meanwhile, and lost the actor after the heal.
The restore told the actor that its state was complete up to the backup, though it lacked those earlier writes.

**The cause.** A restore looked for late losses only by the actor's stays, and the loss of a second copy goes by its ID.

**The fix.** A backup records which of those losses the state has been marked for, and a restore dates the state by any other (`shard/home/restore.go: startRestore`).

**Tests.** `TestARestoreTellsOfTheWritesThatASecondCopyLost` in `internal/shard`, with the mutant `home_restores_past_a_second_copy`.

**Cost.** `ActorState` and `Piece` have a new field. A salvaged actor that was told already is given the earlier time again.
