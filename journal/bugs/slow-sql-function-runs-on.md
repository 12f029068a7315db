# One slow call of a SQL function could not be interrupted

SQLite asks whether to stop only between its instructions, and a function's call is one instruction. `instr`, `replace`, `trim` and `LIKE` can take as long as their arguments' lengths multiplied.
In Go that held a core, as any hung handler does. In Node.js it stopped the whole host, whatever `timeLimit` said.

| Option | Why we did not take it |
|---|---|
| Run each statement under the `timeout` of `node:vm` | After a pause of the process it could strike anywhere, as in the host's own code while that adds a page to its cache. |
| Replace those functions with our own | SQLite would no longer use an index for `LIKE`, and the list would never be known to be whole. |
| Run SQLite in a thread that can be ended | [Awaited statements](../sql-that-is-awaited.md) do, and end with their handler. For synchronous ones every statement and page would cross threads. |

A pattern is now [limited to 1,000 bytes](sql-overflowed-the-shared-stack.md), which shortens the worst `LIKE` fiftyfold.

**Fix.** In Node.js, [every loop of SQLite now checks the time](search-text-stops-a-host.md).

In Go, SQLite is a library's generated code, so its loops cannot be rewritten. But each connection has a mapping of its own for all of its memory. When the handler's context is done, that is made inaccessible (`actorsql/halt.go`).
The next access panics in the handler's goroutine, which recovers, and the mapping is freed with no more of SQLite run. The statement's writes were not yet the handler's. That needs a Unix, as the rest of Berth does.

**Tests.** `TestAFunctionOrSearchThatIsUnderWayIsInterrupted`, which ran on for its whole minute before, `TestAStatementCanBeHaltedAnywhere`, and "a function that takes long is interrupted", in `sqlite.test.ts`.
