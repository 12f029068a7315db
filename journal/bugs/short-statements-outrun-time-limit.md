# A script of short statements ignored its time limit

**How it showed.** Found by an outside test of bad input. One `exec` with 3,000 statements of a few milliseconds each stopped a Node.js host for 25 s.

**Cause.** SQLite asks whether to stop after every 100 instructions, and counts those for each statement.

**Fix.** The time is also checked between statements. Go's library already did so.

**Cost.** One reading of the clock for each statement after a script's first.

**Test.** "a script of short statements is interrupted", in `sqlite.test.ts`.
