# SQL that is awaited, in Node.js

<!-- topic: What an actor can do, and how it is seen -->

## The problem

SQLite reads its pages synchronously, so in Node.js [a statement could read only so much](bugs/large-sql-scan-fails-in-node.md). A database could grow to where it could not drop its own table.

## Options

| | Why it lost, or won |
|---|---|
| Let a statement block for its whole `timeLimit` | It moves the limit to a few hundred megabytes, and stops the host's other actors for a second. |
| A build of SQLite that can suspend | SQLite's own package has none, and Node.js 20 cannot switch a WebAssembly stack. |
| Every statement in a thread | Each would cost two hops between threads, where an insert takes 27 µs. The host would still block. |
| Run a statement in a thread once it has failed so, and give its result to the handler's next run | It needs no new method. But the next run must repeat the arguments, and `delete … where at < ?` with the present time never does. |
| **`execAsync` and `queryAsync`, in one thread for the host** | Chosen. |

The roles are those of [the reader's thread](loading-on-demand.md#nodejs), swapped. SQLite's thread sleeps in `Atomics.wait`, while the main one awaits a page and copies it into shared memory, with up to 63 more that it has at hand.
The pages that the statement has written come back in one message, and join the handler's writes in one step. So the file format, the guard and the limits are the same code as before.

- The thread keeps no connection. A statement that is worth awaiting does not notice 0.3 ms, and there is no second cache to keep right.
- The handler may run a synchronous statement meanwhile. The stamp in the header is checked with each run of pages and before the save, and the awaited one then fails.
- If a statement outlasts its handler by 250 ms, the thread is terminated, which stops even [one long call of a function](bugs/slow-sql-function-runs-on.md).
- One thread bounds the memory. Its price is that one actor's long statement delays another's.
  When the audit awaited every small statement under faults, on four starved cores, no answer was wrong, but a host finished only 1 to 5 such handlers a second, and two overran their 5 s. That was [a bug](bugs/awaited-statements-fail-each-other.md).
