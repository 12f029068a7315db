# A step that was tried again failed its task, if an inner step was still under way

Found by an outside test of tasks.

**How it showed.** A step asked a model and ran a tool, as an inner step, side by side. The model failed once, and at the retry the task failed for good with `two steps are named "tool"`.

**The cause.** A retry frees the names of its inner steps, but both hosts refused a freed name whose step was not done.

**The fix.** The new try takes that step over, and the failed try's code gets an error. To give the outcome to both would have had both ask for the next step.
Names that were taken between the two tries are freed too. In TypeScript the code of a failed try gives way to any other claim to a name. At first it could begin no step at all, which [failed harmless tasks](queue-aborts-innocent-steps.md). Go cannot tell whose goroutine asks, so one that outlives its try, and begins a step during the next, still fails the task with that error.

**The tests.** A transcript in `tasks.txt`, for both hosts, and `replay.test.ts`.

**The cost.** None.
