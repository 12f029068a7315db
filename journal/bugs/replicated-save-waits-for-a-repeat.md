# In TypeScript, each write of a replicated kind waited 400 ms

**How it showed.** A task of 21 empty steps took 10.7 s in a replicated kind, and 61 ms in a local one. Plain writes in a row took 500 ms each, with a standby 65 ms away.

**Cause.** An actor has one open question to its leader, with one time for its repeat. Once Saves could run ahead of their copies, nothing closed the question about a copy.
The next Save inherited its time, and left only when that was up. Go resets the time with each Save. The stories had only writes that were queued before the last Save was answered.

**A wrong guess.** I first suspected that tasks' Saves were not marked as awaited, and so were copied lazily. They are.

**The fix.** A new Save closes the open question.

**The test** is a story in `test/transcripts/calls.txt`. No release had the bug.
