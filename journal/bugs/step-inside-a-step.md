# A step inside a step failed its task at the first retry

**How it showed.** A step that took another, as a model's loop does for a tool, worked, also through a crash. But once the outer step had thrown, its task failed for good: `two steps are named "inner": in a loop, put a number in the name`. Both SDKs did so.

**Cause.** A step is retried within its run, and a run remembers each name that it has used, to catch a loop that would otherwise get its first result every time.

**The fix.** Before a step's next try, the names that were begun during its last may each be used once more, and give their saved outcomes. Refusing such steps outright lost: Go cannot tell a step inside another from one beside it.
So a step that only ran beside a failed try is let off once too. A program that repeats a name still fails in every run with no such retry.

**The test** is a story in `test/transcripts/tasks.txt`.
