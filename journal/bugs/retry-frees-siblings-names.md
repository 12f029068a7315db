# A loop that repeats a step's name got one result twice, beside a sibling's retry

An outside test of the SDKs gave the lead. A test in each kit showed it.

**How it showed.** One branch of a task failed once. Another took the step `page` twice, which should fail the task with `two steps are named`. It got the first result both times, and the task completed.

**The cause.** A retry will reach its inner steps again, so it frees every name that was taken after it began. That includes its siblings' names, and they stayed free for the rest of the run.

**The fix.** A freed name can be taken again only while a step that has been tried again is still under way. Code that is known for a failed try's shares the outcome, as before.

**Not built.** To free only the names that the failed try's own code took. Both hosts can only guess whose code that is: [a queue hands on its async context](queue-aborts-innocent-steps.md), and a pool's worker has no label of the try's.
A right program whose inner steps go through one would then fail for good at its first retry, and it works with 0.2.0. The program that is left with the wrong answer fails loudly in every run that has no retry.

**The tests.** `TestALoopThatRepeatsANameFailsThoughASiblingWasTriedAgain` and `replay.test.ts`.

**The cost.** Code of a step that is over, and that is not known for a failed try's, fails the task if it only then reaches an inner step that an earlier try took.

**Still open.** The second claim passes while the sibling is not done. `TestALoopThatRepeatsANameFailsThoughASiblingIsBeingTriedAgain` is expected to fail.
