# A failing hook for waking used up a task's tries

**How it showed.** Found by an outside test of tasks. A deploy whose hook failed for 25 s failed a task whose transaction had never run.

**Cause.** The hook's error was taken for the transaction's own.

**Fix.** Such a failure puts the step off, and costs no try. A step whose call to another actor found a cut had the same fate, so `unavailable` and `timeout` are excused among its first three failures. Its tries then span 127 s. To excuse those without end lost: an earlier try may have taken effect, and its receipt would expire. A transaction's own calls are not excused.

**Test.** "A hook for waking that fails costs a transaction no try" and "A step's first three outages cost it no try", in `test/transcripts/tasks.txt`.
