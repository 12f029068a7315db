# A restore could undo a cancel that had been answered

**How it showed.** By reading, and then in the shard's harness. An actor whose kind resumes its tasks went on from older state, and a handler cancelled a task. A newer backup then replaced that state, and the task was running again.

**Cause.** A restore replaces only state that has not been written since the loss. A host ends and sweeps tasks by itself, so the home counts a task's record, and deletions of its values, as no write. A cancel has no other entry. A completion has its result.

**The fix.** A record that is cancelled, where the stored one is not, is a write. Counting every cancelled record would not do: the host saves it again when it sweeps.

**The test** is `TestWhichChangesToATaskShutOutABackup`, which also has the changes that must not count.
