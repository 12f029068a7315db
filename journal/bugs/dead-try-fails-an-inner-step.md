# An inner step failed for good by calling through a try that was over

Found by an outside test of late fixes.

**How it showed.** An inner step called an actor through the outer step's context. The outer step failed once, and its next try took 17 s to reach the inner one. In TypeScript that had failed for good by then.

**The cause.** The inner step runs the failed try's function until the next try reaches it, and that function's calls are refused. In Go the refusal is an outage, and three of those cost no try.
In TypeScript it was a plain failure, and the same call again got the final `bad_request` that asks for an ID.

**The fix.** TypeScript gives a try that is over the same refusal each time, and takes it for an outage too.

**The test.** `replay.test.ts`.

**The cost.** Such a step gets three more tries. At first so did any that failed with `aborted`, as one does that gives up a call of its own client: it ran eight times, where the guide and Go have five.
Now only the errors of a call through a try that is over are excused. `replay.test.ts` and `TestAStepThatCancelsItsOwnCallHasFiveTries` count the tries.

**Still open.** The next try has about two minutes to reach the step, or 15 s if the function only uses the old try's signal, context or `emit`. The failure is true: the step's calls were not made.
To excuse it without end was only reasoned about: a host [cannot always tell](queue-fails-a-retried-step.md) that the next try has come, and the task would then hang. A test in `replay.test.ts` is expected to fail.
