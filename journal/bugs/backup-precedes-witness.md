# A backup could replace the only file with writes whose loss was not yet known

It is what [empty-backup-replaces-good](empty-backup-replaces-good.md) left.

**How it showed.** A backup had a write. The shard's disks then went back to before it, and the shard served, since its only [witness](../late-witnesses.md) was away.
The next scheduled backup was whole, and replaced that file. When the witness showed the loss, no backup had the write.

**The cause.** A file was kept only if the shard knew of a loss. The file is itself a witness, but said nothing of how far the shard had come.

**The fix.** Each record of a file has the beat at which it was read. A shard's beat jumps whenever its disks may have gone back, at a rejoin or a vouch, and it now saves each jump (`shard/lead/term.go: SkipBeats`).
A file that has a beat which the shard skipped, or has not reached, has writes that the shard lacks. The command keeps it, writes the new backup beside it, and fails (`ops/backup/take.go: MayLackWritesOf`).
That ends when the loss has been reported and released, or the operator moves the file. It replaces the comparison of two wall clocks. It also covers empty disks whose actors were restored from an older file.

**Tests.** `TestABackupBeforeALateWitnessKeepsTheFileThatHasTheLostWrites`, `TestABackupAfterEmptyDisksKeepsTheLastFileUntilTheRelease` and `TestARestartKeepsNoBackupFromBeingReplaced` in `internal/shard`.
`TestABackupKnowsWhichEarlierOnesHaveWritesThatItLacks` there, and `TestABackupAfterARollbackKeepsTheFileThatHasTheLostWrites` in `internal/ops/cli`, now give beats where they gave times, and demand the same.

**Cost.** A backup reads the file that it is about to replace. After empty disks, scheduled backups fail until the release, and no longer only until the restore. `Bundle` and `BackedUp` have new fields, and a shard has one more record.

**Limits.** A shard lists 64 jumps, so a file from before the oldest may be kept needlessly. So is the file of a backup that began later and ended sooner.

**Found in review.** After a false vouch no release ended the keeping, so every scheduled backup failed until the file was moved. A vouch skips beats within a life, and its loss is reported two or more lives later.
Such a skip now belongs to the next life that served (`TestAReleaseAfterAFalseVouchLetsBackupsGoOn`).

The changed tests were checked independently, and are as strict as before.
