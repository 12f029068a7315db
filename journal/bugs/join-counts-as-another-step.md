# A retry that joined an inner step counted as one more step

Found by an outside test of late fixes.

**How it showed.** A step with 255 inner steps under way failed once, and its retry failed the task with `too_large`.

**The cause.** Both hosts checked the limit of 256 before they looked for a step to join.

**The fix.** A claim that joins is not counted.

**The tests.** `TestARetryJoinsAsManyInnerStepsAsMayBeUnderWay` and `replay.test.ts`.

**The cost.** None.
