# A loop that repeats a step's name got one result twice, beside a sibling's retry

An outside test of the SDKs gave the lead, and an outside test of late fixes showed it on real processes. [Another bug's fix](retry-meets-running-inner-step.md) had widened it.

**How it showed.** One branch of a task failed once. Another took the step `pay` twice, which should fail the task with `two steps are named`. It got the first result both times, paid one of two, and completed.

**The cause.** A retry will reach its inner steps again, so it frees names. Release 0.2.0 freed those that were taken during the failed try, its siblings' too. That fix added those taken between the tries. All stayed free for the rest of the run.

**The fix.** Names that are taken between tries are no longer freed: code that is known for the failed try's takes none anyway. And a freed name can be taken again only while a step that has freed some is still under way.
Go looked at whose goroutine asked before it took the shard's lock, so a try could end in between. It now looks under the lock.

**Not built.** To free only the names that the failed try's own code took. Both hosts can only guess whose code that is: [a queue hands on its async context](queue-aborts-innocent-steps.md), and a pool's worker has no label of the try's.
A right program whose inner steps go through one would then fail for good at its first retry, and it works with 0.2.0. The program that is left with the wrong answer fails loudly in every run that has no retry.

**The tests.** `TestALoopThatRepeatsANameFailsThoughASiblingWasTriedAgain`, `TestALoopThatRepeatsANameFailsThoughItBeganBetweenASiblingsTries` and `replay.test.ts`.
A transcript in `tasks.txt` demanded that a name taken between tries be free, which is this bug. It now demands the refusal.

**The cost.** A failed try's code that is not known for such [fails the task](queue-fails-a-retried-step.md) in more cases, as in 0.2.0.

**Still open.** The second claim passes if the first came during the sibling's failed try, and the sibling is not yet done. `TestALoopThatRepeatsANameFailsThoughASiblingIsBeingTriedAgain` is expected to fail.
