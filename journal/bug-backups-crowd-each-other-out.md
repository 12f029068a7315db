# Five backups of one large actor all failed

**How it showed.** A seed of `TestRealStore` had five backups read one actor of several pages at the same time. One failed with "keeps losing its place in a large actor", though the leader had not changed.

**Cause.** A leader kept four cursors, and dropped the oldest for a new one. The backup that had lost its cursor began again, and so took the next one's.

**Fix.** The leader keeps eight, so that each datacenter's backup has one. It drops a reading that is over, or else one at random (`keepReading`, in `internal/home/backup.go`).
A backup can still fail, with that message, if it must begin again nine times. That takes about twelve at once.
Dropping the newest was tried first. After a stall, questions that had timed out then kept all places but one, and the live backups fought over that (seed 18691697672331).

**Test.** `TestManyBackupsOfOneLargeActorAllFinish`, and `TestAbandonedReadingsDoNotCrowdBackupsOut`, in `internal/shard`.

**Cost.** A leader may hold eight parts and cursors, and not four.

The change to `TestManyBackupsOfOneLargeActorAllFinish` was checked independently: it is as strict, with ten backups for eight cursors where it had six for four, the same limit on restarts, and a fixed seed.
