# Five backups of one large actor all failed

**How it showed.** A seed of `TestRealStore` had five backups read one actor of several pages at the same time. One failed with "keeps losing its place in a large actor", though the leader had not changed.

**Cause.** A leader keeps four cursors, and dropped the oldest for a new one. The backup that had lost its cursor began again, and so took the next one's.

**Fix.** The leader drops a reading that is over, or that nobody has asked for in 2 s. If there is none it refuses the new one as `unavailable`, which the node and the command repeat (`keepReading`, in `internal/home/backup.go`).
The first fix dropped the newest instead. Three backups then always went on, but the others shared the fourth cursor and still failed, as one seed in some hundreds with backups showed.

**Test.** `TestManyBackupsOfOneLargeActorAllFinish`, in `internal/shard`. It used to take every answer for a part of the backup. It now repeats a refused question, lets two backups run ahead, and requires that each file has the actor.

**Cost.** A fifth backup waits while four others read large actors of one shard. It fails, and says why, if that outlasts the command's patience with a shard.
