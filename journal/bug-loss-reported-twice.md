# An old disk reported a loss that had been mended

**Fixed after a start on empty disks, and open after a partial loss.**

**How it showed.** A shard began again on empty disks, and was restored. Later one node came up on its disk of before, and every actor was told again that it had lost state.

**Cause.** A replica with commits that the shard lacks reports a loss. The directory took that for known only if its last report had begun the present life and epoch.

**Fix.** A shard records the life in which it began from empty disks, which is reported as the loss of everything before. A replica whose last life is earlier than that has nothing to add, and reports nothing (`store/epoch.go`).
This covers a start on empty disks. A disk that returns with commits from a partial loss may still report it again, since it may have more than the first witness showed.

**Tests.** `TestDiskFromBeforeAnEmptyStartReportsNoLossAgain` in `internal/store`, and `TestAnOldDiskDoesNotReportAMendedLossAgain` in `e2e`.
`TestDiskThatHasShownALossDoesNotReportItAgain` in `internal/store` is expected to fail: a node is put back to the very disk with which it has shown a loss, and that is reported again.
To fix it, the shard would have to record how far each witness had come. That has not been tried.

**Cost.** One more field in a shard's progress.
