# A restore succeeded before it was copied, and a failover undid it

Found by an outside test of the operator's tools.

**How it showed.** An overwrite of 40 MB exited with 0. After a cut the actor had the state that had been discarded.

**The cause.** The wait for the copy was a stage of the change, and was given up after 7 s. The repeat found its own token, and answered at once.

**The fix.** Every `RESTORED` and `RESTORED_BEFORE` of an actor with a failover lease leaves through one wait, `onceRestoreIsCopied`. The answers in between count the pages sent, so the command goes on waiting.

**What lost.** A longer timeout would not cover [an election](election-ends-a-restore-early.md).

**Cost.** Such a restore takes as long as its copy, and fails if none can be made.

**Test.** `TestARestoreSucceedsOnlyOnceNoFailoverCanUndoIt`.
