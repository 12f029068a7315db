# A failed try's code was told that a step had failed, though it succeeded

Found by an outside test of the SDKs. The fix of [another bug](retry-meets-running-inner-step.md) had bred it.

**How it showed.** A step had two branches, and one threw once. The other awaited the inner step `charge`, and cancelled the order if that failed. In both SDKs the order ended cancelled and paid, 10 times of 10.

**The cause.** When the next try reached `charge`, the first try's code was given a `StepError` in order to stop it. A program cannot tell that from the step's own failure.

**The fix.** Every claim to a step that is under way gets its true outcome. A failed try's code takes no name, so it may follow the live try through the later steps, and each still runs once.
Never to answer that code would also be right, but it may hold a lock that the live try needs.

**The tests.** `TestAnInnerStepRunsOnceIfAFailedTryAndTheNextBothReachIt`, `replay.test.ts`, and a transcript in `tasks.txt`, which had recorded the error.

**The cost.** What a failed try's branch does between its steps is done twice, as it is in any later run.
