# Five backups of one large actor all failed

**How it showed.** A seed of `TestRealStore` had five backups read one actor of several pages at the same time. One failed with "keeps losing its place in a large actor", though the leader had not changed.

**Cause.** A leader kept four cursors, and dropped the oldest for a new one. The backup that had lost its cursor began again, and so took the next one's.

**Fix.** The leader keeps eight, so that each datacenter's backup has one. It drops a reading that is over, or else one at random (`keepReading`, in `internal/shard/home/backup.go`).
A backup can still fail, with that message, if it must begin again nine times. That takes about twelve at once.
Dropping the newest was tried first. After a stall, questions that had timed out then kept all places but one, and the live backups fought over that (seed 18691697672331).

**Test.** `TestManyBackupsOfOneLargeActorAllFinish`, and `TestAbandonedReadingsDoNotCrowdBackupsOut`, in `internal/shard`.

**Cost.** A leader may hold eight parts and cursors, and not four.

The change to `TestManyBackupsOfOneLargeActorAllFinish` was checked independently: it is as strict, with ten backups for eight cursors where it had six for four, the same limit on restarts, and a fixed seed.

**Found in review.** Nine backups were enough, if the actor was large enough. Each one that lost its place took another's, so a reading of 60 parts hardly ever ended.
The leader now drops only a reading that is over. With eight under way it refuses another as `overloaded`, and the command asks again, even if that was its first question.
A backup that gets no place within the command's 30 s fails as for any shard that does not answer, and says why.
`TestOneBackupTooManyOfAVeryLargeActorCostsNoneItsPlace` and `TestABackupWaitsThoughItsFirstQuestionFindsNoRoom` failed before.

The cost is that abandoned readings keep their places until they expire, so after a long stall a backup may wait for up to 20 s.
`backUpSideBySide`, which the two earlier tests use, therefore repeats a refused question, for 25 s at most. It now allows no backup to lose its place, where it allowed eight times.

A tester ran backups of two actors of 12 MB against real nodes. Twelve at 4 MB/s all finished and verified, four of them after waiting. Of nine at 0.3 MB/s, eight finished, and the ninth failed after 30 s as `overloaded` and left no file.
The change to `backUpSideBySide` was checked independently. It catches a leader that drops a reading under way, keeps finished ones, or never drops abandoned ones.
But since a backup may now wait, it passed a leader with room for only four. `TestManyBackupsOfOneLargeActorAllFinish` now also requires that at most two of its ten wait.

No test saw whether a reading that is in use outlasts the limit on idle ones. `TestASlowBackupKeepsItsPlaceInALargeActor` now does. A tester of backups checked that the bound on waiting backups only adds to what its test required.
