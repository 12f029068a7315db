# A reader got an empty result from half a restore

**How it showed.** By reading, and then in the shard's harness. A reader of a completed task was told that it had returned nothing, during a restore and after one had failed.
And while an actor was held for a restore, its readers got `not_found`, which is final, of a task that was about to come back.

**Cause.** A restore writes its pages in place, and a task's record sorts before the actor's keys, while its result and output sort after them. Whatever runs or inspects an actor knows that partial state counts as none. Reading output did not.

**The fix.** A reader gets `held_for_restore` while the actor is held or is being restored, and both clients try that again. What a failed restore has left counts as no task.

**The test** is `TestAReaderOfOutputWaitsForARestore`.
