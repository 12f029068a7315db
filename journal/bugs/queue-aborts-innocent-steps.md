# One step's failure aborted a step that a queue started after it

**How it showed.** Found by an outside test of the SDKs. A TypeScript task limited its steps with a queue. One step used that for an inner step, and then threw once. A step at the top level was then refused, and the task failed for good.

**Cause.** [An earlier fix](retry-meets-running-inner-step.md) refused every step that was begun in the async context of a failed try. But a queue starts each job from the end of the last, and so hands that context on.

**Fix.** The context only settles a clash. A step that is begun in it runs, and leaves its name free for the next try to take over. If another has the name already, it is refused and the task goes on.
To put such a step off until the outer one had ended lost: the next try may wait in the same queue, behind it.

**Cost.** If the failed try reaches an inner step first, its function is the one that runs, as it is when it gets there before failing. Two such steps with one name share an outcome, and are not reported.

**Tests.** In `replay.test.ts`. The earlier test demanded the refusal itself. Its replacement demands one run and a finished task, in both orders.
