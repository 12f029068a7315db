# A backup can replace the only file with writes whose loss is not yet known

**Open.** It is what [empty-backup-replaces-good](bug-empty-backup-replaces-good.md) left.

**How it shows.** A backup has a write. The shard's disks then go back to before it, and the shard serves, since its only [witness](late-witnesses.md) is away.
The next scheduled backup is whole, and replaces that file. When the witness shows the loss, no backup has the write.

**The cause.** A file is kept only if the shard knows of a loss. The file is itself a witness, but the command reads only its header.

**What a fix needs.** A header could say how far each shard had come, so that the command could see that one has gone back. That has not been tried.

**Until then,** give each backup a name of its own, and keep several.

**Test.** `TestABackupBeforeALateWitnessKeepsTheFileThatHasTheLostWrites` in `internal/shard` is expected to fail. It asks the question on which the command decides, and writes no file.
