# Many steps in calls froze their host

**How it showed.** Found by an outside test of size and time. One actor ran 64 tasks of 256 steps, each with one call. Its host stopped for up to 10 s at a time and lost its leases, and tasks failed though no process had died.

**Cause.** Every event of an actor's tasks visited the calls of every step, to see whether one was due.

**Fix.** A step's calls are pursued when one is added or answered. With over 16 steps in calls, all are visited at most twice in a tick.

Go then finished in 2 s. A Node.js host kept its leases, but all 16,384 calls started at once, waited for it for over 3 s, and were repeated.
So it now has a window of 512 for its steps' calls, in which actors take turns. A call gives up its place after a second, or a cut would stop the steps that call elsewhere.

| Node.js, on three cores of a busy machine | Seconds | Tasks that failed | Neighbours' longest call |
|---|---|---|---|
| No window, three runs | 7, 8 and 36 | 5, in the last | 2.3 to 5.4 s, and one failed |
| The window, four later runs | 5 to 6 | 0 | 0.9 to 1.6 s |

**Cost.** Such an actor's repeat of a call can be a tick later. If all of a Node.js host's steps' calls take over a second, it starts 512 a second.

**Tests.** `TestAsManyStepsAsAnActorMayHaveCallAtOnce`, and `wide-tasks.test.ts`.

**Found in review.** A call of a try that had ended stayed in the window's line, so a cancelled step's `finally` was late, and its actor's later calls waited behind it. It now leaves at once, which that file tests too.
A call's 10 s begin as it leaves the window. To count its wait would fail the steps of a wide task for Berth's own pacing.
