# A full disk used up a step's tries

**How it showed.** After half a minute on a full disk, a step was at its fifth try. It was not given up for that, but its first failure of its own would then have been its last.

**Cause.** One count served both the back-off and the limit on tries.

**The fix.** A step's record also counts the failures that were Berth's own, and the limit leaves those out. Not counting them at all lost: the step would run every second, and a model would be paid each time.

**The test** is a story in `test/transcripts/tasks.txt`.
