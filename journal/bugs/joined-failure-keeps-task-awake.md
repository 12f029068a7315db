# A failure that two tries shared kept a Go task's actor awake

Found by an outside test of late fixes. [The sharing of inner steps](failed-try-is-told-a-step-failed.md) had bred it.

**How it showed.** A task's second failure for good reached two tries of an outer step. The task then only waited for an event, and its actor never slept.

**The cause.** The host counts the failures that it holds back to keep their order. It counted this one once, and each try took it, so the count stayed at -1.

**The fix.** Each claim that joins a step counts its own.

**The test.** `TestATaskSleepsThoughTwoTriesGotOneFailure`.

**The cost.** None.
