# A step that was tried again failed its task, if an inner step was still under way

Found by an outside test of tasks.

**How it showed.** A step asked a model and ran a tool, as an inner step, side by side. The model failed once, and at the retry the task failed for good with `two steps are named "tool"`.

**The cause.** A retry frees the names of its inner steps, but both hosts refused a freed name whose step was not done.

**The fix.** The new try joins that step, and both get its outcome. At first the failed try's code got an error, which was [a wrong answer](failed-try-is-told-a-step-failed.md).
Names that were taken between the two tries were freed too, until that [hid a repeated name](retry-frees-siblings-names.md). In TypeScript the code of a failed try gives way to any other claim to a name. At first it could begin no step at all, which [failed harmless tasks](queue-aborts-innocent-steps.md). 
Go at first could not tell whose goroutine asked, so one that outlived its try, and began a step during the next, still failed the task. It now has the same rule.
A goroutine inherits its profiler's labels, so each try gets a set of its own, and a step looks at its caller's (`actor/tries.go`). To let any name be taken twice during a retry would have needed no labels, but would give a loop that forgot to number its steps one result twice, in silence.
A goroutine that replaces its labels, or a pool's worker that was started outside the try, is not known for the try's, and its second claim fails the task as any does.

**The tests.** A transcript in `tasks.txt`, for both hosts, `TestAnInnerStepRunsOnceIfAFailedTryAndTheNextBothReachIt` and `replay.test.ts`.

**The cost.** In Go, a few allocations for each try, and the label `berth.step` in profiles.

**Still open.** `TestAnInnerStepRunsOnceThoughItsGoroutinesHaveLabelsOfTheirOwn` shows the goroutine that is not known for its try's, and is expected to fail.
