# A queue can fail a TypeScript task whose outer step is tried again

Found by an outside test of late fixes. **It is open.** It is [the goroutine that is not known for its try's](retry-meets-running-inner-step.md), in TypeScript.

**How it shows.** A step's inner steps went through a queue of two at a time, and the step failed once. The task failed for good with `two steps are named`.

Its steps then never settled, so another task that shared the queue hung.

**The cause.** A queue starts each job in the async context of the last. So a job that is left over from the failed try passes for the next try's, or for another task's, and takes its name. The next try's own job then finds that taken.

**What was tried.** All code of a try after the first took no names, as a failed try's takes none. That mended the test below, and was taken out: a loop that repeats a name, and that only the later try reaches, then got one result twice in silence.
The two programs make the same claims in the same context, so a host cannot fail one and not the other. The loud failure was kept.

**The tests.** In `replay.test.ts`, one holds the loop to its error, and one of the queue is expected to fail.
