# Five backups of one large actor all failed

**How it showed.** A seed of `TestRealStore` had five backups read one actor of several pages at the same time. One failed with "keeps losing its place in a large actor", though the leader had not changed.

**Cause.** A leader kept four cursors, and dropped the oldest for a new one. The backup that had lost its cursor began again, and so took the next one's.

**Fix.** The leader keeps eight, so that each datacenter's backup has one. It drops a reading that is over, or that nobody has asked for in 2 s. If there is none it drops the newest, so seven always go on (`keepReading`, in `internal/home/backup.go`).
The others share the last cursor. They can still fail, with that message, if they begin again nine times before a place is free.

**Test.** `TestManyBackupsOfOneLargeActorAllFinish`, in `internal/shard`.

**Cost.** A leader may hold eight parts and cursors, and not four.
