# An actor whose home was down for the newest file was restored from an older one

A tester of the order of states found it, on separate processes.

**How it showed.** One command restored three files while callers retried. The actors' home was down for the newest file's turn, and was back for the oldest's.
The command restored them from that, and said that it was safe to run it again. By then they had written, so the newest file was refused.

**The cause.** Each file's turn knew nothing of the failures in the turns before it.

**The fix.** Once an actor's offer has failed, the command offers it no other file's state (`ops/cli/restore.go: omitFailed`). It names the actor again, and counts a failure. An actor that was held stays held.

**Test.** `TestARestoreOffersNoOlderStateAfterTheNewestHasFailed` in `internal/ops/cli`, with a mutant. On separate processes, all five actors lacked an acknowledged write in two runs without the fix, and none in a run with it.

**Cost.** The command holds the keys of the actors that have failed. If an actor's newest state can never be restored, the operator must leave that file out to restore an older one. No format changes.

**Attacked.** Another tester repeated the case on separate processes: the first restore failed, the second succeeded, and all five actors had every acknowledged write.
The reworded mutant `home_lets_an_older_backup_finish_a_restore` has the same effect as before, and is still caught.
