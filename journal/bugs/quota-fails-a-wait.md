# A wait for a task that had succeeded failed at the waiter's quota

Found by an outside test of all the promises, by reading, and then shown on a real cluster. No release had it: 0.2.0 saved such a result with no look at the quota.

**How it showed.** A task waited for another while its own actor was at its quota. The other succeeded, and 15 s later the wait threw `step_failed`. That was saved, so the waiter might undo work that had been done.

**The cause.** The result is copied into the waiter's state. A quota's refusal of that cost a try, as it does for a step's own result, and the fifth was final.

**The fix.** In both hosts that refusal costs no try. The wait asks again after the usual back-off, and the task shows the quota as its error meanwhile. It still ends at its timeout, and gets `not_found` if the result is no longer kept by the time there is room.
To save the result past the quota, as 0.2.0 did, would let waits grow an actor by a megabyte each.

**The tests.** Two stories in `test/transcripts/tasks.txt`. The first ended in `step_failed` before.

**The cost.** A wait with no timeout lasts while there is no room, and then up to 4 minutes more.
