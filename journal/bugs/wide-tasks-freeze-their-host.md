# Many steps in calls froze their host

**How it showed.** Found by an outside test of size and time. One actor ran 64 tasks of 256 steps, each with one call. Its host stopped for up to 10 s at a time and lost its leases, and tasks failed though no process had died.

**Cause.** Every event of an actor's tasks visited the calls of every step, to see whether one was due.

**Fix.** A step's calls are pursued when one is added or answered. With over 16 steps in calls, all are visited at most twice in a tick.

**What is left.** Go now finishes in 2 s. A Node.js host keeps its leases, but on four shared cores it took over 90 s, and two calls to other actors failed.
It is as slow if 64 actors make those calls, so the likely cause is that all 16,384 start at once, and are repeated. A window on steps' calls has not been tried.

**Cost.** Such an actor's repeat of a call can be a tick later.

**Tests.** `TestAsManyStepsAsAnActorMayHaveCallAtOnce`, and `wide-tasks.test.ts`.
