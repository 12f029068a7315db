# One user's search stopped a Node.js host for a minute

**How it showed.** Found by an outside test of bad input. The guide's own `search` got a text of 100,000 words as its argument. The host's other actors were out of service for 30 to over 60 s.

**Cause.** SQLite asks whether to stop only between its instructions. FTS5 parses and runs a query inside one, as [a slow function](slow-sql-function-runs-on.md) does.

| Option | Why not |
|---|---|
| Bound the query's length | Ranking takes the square of its words times their matches in a row, and the user writes both. It would also leave `instr` and `replace`. |
| The `timeout` of `node:vm` | After a pause it can strike in the host's own code, while that reads a page. |
| Run such statements in the thread | Each opens the database afresh, so every ordinary search would pay. |
| **Make every loop of the WebAssembly module count down to a check of the time** | Chosen. It needs no list of what is slow. |

**Fix.** `sqlite/polling.ts` rewrites the module as it is loaded. A statement that is 5 ms overdue is left by an exception, and the shared heap is put back as [after an overflow](sql-overflowed-the-shared-stack.md). Its writes were not yet the handler's, so it has changed nothing.

**Cost.** Importing `@berth/sdk/sqlite` takes up to 0.1 s longer. In three alternating runs on a busy machine, a scan with a sort took 71 to 92 ms against 56 to 87, and 2,000 lookups 31 to 48 ms against 25 to 37.
Such an interruption closes the host's idle connections.

**Test.** "a long search is interrupted, and changes nothing", in `sqlite.test.ts`.
