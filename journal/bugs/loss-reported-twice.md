# An old disk reported a loss that had been mended

**How it showed.** A shard began again on empty disks, and was restored. Later one node came up on its disk of before, and every actor was told again that it had lost state.
The same happened if a node was put back to a disk with which it had shown a partial loss.

**Cause.** A replica with commits that the shard lacks reports a loss. The directory took that for known only if its last report had begun the present life and epoch.

**Fix.** A shard records the life in which it began from empty disks, which is reported as the loss of everything before. A replica whose last life is earlier than that has nothing to add, and reports nothing (`store/epoch.go`).
The entry that records any other loss now holds the witness's last commit, and a shard keeps those of its last four lost epochs. A replica that has no more than one of them is set aside and refilled, and reports nothing.
A takeover that reports a loss and leaves one node out covers all that this node may return with.

When in doubt the loss is reported again: for a disk with more commits than the last witness, for a fifth epoch, or if the witness restarted before the leader had heard it.

**Tests.** In `internal/store`: `TestDiskFromBeforeAnEmptyStartReportsNoLossAgain`, `TestDiskThatHasShownALossDoesNotReportItAgain`, `TestDiskThatHasShownALossDoesNotReportItAfterAPowerCut`, `TestVoterThatWasLeftOutDoesNotReportTheLossAgain`,
and for the other side `TestDiskWithMoreThanTheLastWitnessIsReported`. In `e2e`, `TestAnOldDiskDoesNotReportAMendedLossAgain`.
The first test of a repeated report now fails where it returned early, which was checked independently.

**Cost.** One more field in a shard's progress. New fields in the store's hard state, marks, loss entries, questions and answers.
