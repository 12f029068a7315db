# A task's output filled the quota, and could not expire

**How it showed.** Found by an outside test of quotas. A task emitted up to `state_bytes`, and failed. Its `onTaskEnd` saved 500 bytes and was refused, again and again. No actor of the namespace could grow.

**Cause.** The time for which a task is kept began only once that hook had succeeded, so the hook waited for the room that only it could free.

**Fix.** No quota refuses that hook, as none does the others. Past a quota no task starts, so there are at most 64 for each actor.
And if it fails for another reason, as on a full disk, the output expires at its first try after `keepTasks`. The result stays, since the hook is given it.

**Cost.** None.

**Tests.** Two stories in `test/transcripts/tasks.txt`, for both SDKs.
