# The next scheduled backup replaced the only good file

**How it showed.** After a loss, the scheduled backup wrote 0 actors over the file that they were waiting for, and `verify` called that whole. With `--dir` and no `--dc` it wrote another datacenter's backup there.

**The cause.** A backup passed over held actors and orphans in silence, and the command never looked at the file that it replaced.

**The fix.** A held actor, or an orphan that has not been released, is an omission, so the backup is not whole (`shard/home/backup.go: omitIf`). That holds in every datacenter that the actor has lived in, wherever it has been adopted.
A backup that is not whole replaces no file, not even an earlier incomplete one. A whole one replaces only an empty file, or a backup of the same datacenter and cluster (`ops/cli/backup.go: nameFor`).
The folder of a real cluster needs `--dc`. The guide no longer pipes a backup into a fixed name.

**Tests.** `TestABackupThatLacksHeldActorsIsNotWhole` in `internal/shard`, `TestABackupReplacesOnlyAnEarlierOneOfItsDatacenter` in `internal/ops/cli`, and `TestABackupAfterALossKeepsTheGoodFile` on a cluster.

**Cost.** Scheduled backups fail from a loss until the restore or the release, and each leaves one more `.incomplete` file.

**Found in review.** After disks have only gone back in time, a backup has every actor and is whole. It replaced the one file that had the lost writes.
Such a file is now [kept](backup-precedes-witness.md), the new one gets `.after-loss` added to its name, and the command fails.
