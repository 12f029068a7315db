# One read made an actor's backup unrestorable

**How it showed.** A datacenter came back on empty disks. A read ran an actor's empty hook for lost state. The restore then skipped the actor as newer, and exited with 0.

**The cause.** Nothing held the actor. And a home took any Save for a write, although a host saves the actor's age after every hook.

**The fix.** The actor is [held](hold-comes-too-late.md). Besides, the home's note among the state now says whether the actor has changed anything since its loss, and the first Save with a handler's entry or an alarm records that (`shard/home/restore.go: noteSave`).
Until then the actor can be restored: after a release too, and after it has been told of older state. A backup gives unchanged state its true age, and leaves out an actor that has only started afresh, so neither passes for newer than the good file.
An actor that needed the backup and has written since gets the verdict `WRITTEN_SINCE`. The command names it, and exits with an error.

**Tests.** `TestACallAfterALossLeavesTheBackupRestorable` and `TestAReadAfterAReleaseLeavesTheBackupRestorable` in `internal/shard`, and `TestARestoreTakesTheNewestFileFirstAndFailsForAnActorThatHasWritten` in `internal/ops/cli`.
`TestOnlyANewerBackupReplacesOlderState` demanded that a hook which changed nothing shut the backup out. It now demands that of a write, and the opposite of that hook. `TestARestoreLeavesAloneWhatItMust` expects the new verdict.

A second reader checked both replacements, and found them as strict as before.

**Found in review.** For a kind with a hook for a destroy, a host notes each generation in which a call had any effect. The home took that note for a write, so a new connection or a broadcast shut the backup out. `TestAConnectionLeavesTheBackupRestorable` shows it.

**Cost.** For an actor that has ever lost its state, the home reads the note at each Save until the first write of each generation.

**Limit.** Whether the actor needed the backup is judged by two wall clocks. If the operator's is ahead, it may be named as `newer:`, with no error.
