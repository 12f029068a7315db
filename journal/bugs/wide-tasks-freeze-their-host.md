# Many steps in calls froze their host

**How it showed.** Found by an outside test of size and time. One actor ran 64 tasks of 256 steps, each with one call. Its host stopped for up to 10 s at a time and lost its leases, and tasks failed though no process had died.

**Cause.** Every event of an actor's tasks visited the calls of every step, to see whether one was due.

**Fix.** A step's calls are pursued when one is added or answered. With over 16 steps in calls, all are visited at most twice in a tick.

**Cost.** Such an actor's repeat of a call can be a tick later.

**Tests.** `TestAsManyStepsAsAnActorMayHaveCallAtOnce`, and `wide-tasks.test.ts`.
