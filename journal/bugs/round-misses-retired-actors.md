# A round of backups missed the actors of a datacenter that was retired during it

**How it showed.** An outside test of the operator's tools backed up one datacenter, retired a second into it, and backed up the third. No file had the second's 12 actors.

**Cause.** Only the former home covers an actor that has moved, and that one's turn never came.

**Fix.** From the start of a retirement, every backup covers the actors that left that datacenter within the round (`shard/home/backup.go: readRange`). One chosen survivor would not do, since it may have had its turn.
If all have had theirs, no file can have those actors, so the command asks for a new round.

**Test.** `TestABackupCoversTheActorsThatHaveLeftARetiredDatacenter`.

**Cost.** For one round, each backup is larger by the retired datacenter's state.
