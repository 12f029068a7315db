# A SQLite database for each actor

<!-- topic: Speed -->

## The problem

An actor had only keys, so to search 20,000 messages was a scan, and every index was written by hand. SQL had to commit with a handler's other writes, work in both languages, and not slow a wake.

## The design

SQLite runs in the host, over a virtual file whose pages are keys of the actor. [Loading on demand](loading-on-demand.md), [large writes](large-writes.md), quotas, moves, backups and the standby copy therefore needed no change.

| Library | Why it lost, or won |
|---|---|
| `ncruces/go-sqlite3` | Chosen for Go. It needs no cgo, and each connection has its own heap with a limit. |
| `modernc.org/sqlite` | It opens faster, in 0.10 ms against 0.35 in a spike, but nothing bounds one connection's memory. |
| `@sqlite.org/sqlite-wasm` | Chosen for Node.js. It is SQLite's own build. |
| `node:sqlite`, better-sqlite3 | They take no file system from JavaScript. |

### Where the pages are

The design that we started from gave them a new first byte, `w`. The journal, the pages' protocol, quotas and erasure all name the range of handlers' keys, and each would have needed a second.
We reserved a prefix inside that range instead, which no UTF-8 can start with. Only scans and inspections know of it. The price is that an SDK of 0.1.0 shows pages as keys.

### No hook at the commit

The design began a transaction at a handler's first statement, and committed it from a hook when the handler returned. We commit each `exec` at once, into the handler's unsaved writes, which already take effect all or none.
So other kinds pay for no hook, no connection is pinned while a handler awaits something, and `INSERT OR ROLLBACK` cannot silently undo the handler's earlier statements.
We lose savepoints, and a loop of inserts into a full-text table makes a segment for each. One `exec` with many rows avoids that.

A statement's pages are collected, and given to the handler in one step. Written one by one, half of them would be saved if a Go handler returned while its goroutine was committing.
It also gives errors one rule: drop the pages and close the connection. Nothing relies on SQLite's recovering from a failed read, an interrupt or a lack of memory. A broken constraint so costs a reopening.

### When a connection's cache is right

The design made the connection a local, which a failure drops. But that drops all of an actor's locals and ends its instance, and a host needs a pool anyway, to bound their number.
Instead each change writes 12 random bytes into a header, and a connection is used again only if it last saw those. That covers failed, refused and repeated handlers, restores, and an actor that has been on another host.
A counter would not do: after a failure, other contents would get the same number. A connection that is in use is not in the pool, so a hung handler shares nothing with the next.

Nothing may then live in a connection. Temporary tables, `changes()` and most pragmas are refused, and the last row's ID is in the header.

### Packaging

Go has `actor/actorsql`. For TypeScript the design had a second package, but npm 10 installs only the top of a git repository, and the code needs the SDK's internals.
It is the entry `@berth/sdk/sqlite`, with SQLite as an optional peer, so other programs still neither install nor load it.

## What went wrong

- We allowed some pragmas only without an argument, and counted migrations in `user_version`. But `pragma user_version=''` sets it to 0, and Go's authorizer cannot tell that from no argument. Now a pragma is allowed whole or not at all, and the count is in the header.
- The first lock among one handler's goroutines woke all waiters at each release. One starved while the others wrote 64 MiB. It is now a `sync.Mutex`, which is fair after a millisecond.
- The design refused `VACUUM` and said nothing of free pages, so an actor at its quota could never have shrunk. Full auto-vacuum could move more than a handler may write, after one `DROP TABLE`. Each write now frees up to 256 pages.
- With foreign keys on, the usual way to rebuild a table deletes the rows that refer to it, and a transaction cannot turn them off. Migrations that drop a table run without them, and are checked afterwards.
- The design interrupted a query at the handler's deadline. In Node.js 5 s outlasts the lease of every actor on the host. Hence `timeLimit`.

## Measured

[The figures](past-performance.md#queries) are from one run on a busy machine. An insert writes one page and the header, and took 1.15 to 1.22 times as long as a key's write in the same run.
TypeScript's cold query at 500 MB just missed our 10 ms there. It has a miss for each level of the table, each through the second thread.

At first the header, the schema and the table's root were three misses. They now come in one read of 32 KiB. At 1 MB the median went from 4.2 to 3.6 ms in Go, and from 11.8 to 8.7 in TypeScript, but the machine's load differed.

SQLite takes `berth` from 59 to 72 MB, and adds 34 s of CPU to a first build, or 14 s on several cores. It adds no time to a start. Node.js loads it in 32 ms.
A Go connection reserves 1.2 MB, so a host keeps 50.

## Checked by

One list of statements that both SDKs must answer alike, and the conformance story `sql`. That compares random statements with plain SQLite while handlers fail and hosts of alternate languages die in the middle of others.
`TestSQL` runs Go's SQLite in the simulator, with each statement as a coroutine that stops at a miss. So the real file, pool and stamps meet every fault. TypeScript's are not simulated.

## An attempt to break it

`TestADatabaseOutlastsEachFault`, a soak test, writes to two databases of 30 MB without a pause. Meanwhile each node of their home dies, their hosts die, they move, and their home is lost, from which one fails over and the other is recovered.
It then restores their backup into a new cluster. They change language on the way, and use SQL in a task, an alarm and a socket's hooks. After each fault, every answered write was there once, and `integrity_check` passed.
The upgrade test now runs SQL on nodes of 0.1.0. With no cluster, we also grew a Go database past the page that SQLite skips at 1 GiB, shrank it, and dropped its table.

We found no lost write. We did find these:

- [A missing page read as zeros](bugs/missing-sql-page-read-as-zeros.md), and [some arguments and results changed on the way](bugs/sql-values-changed-on-the-way.md).
- [Every migration read the whole database](bugs/every-migration-read-the-database.md), and [Go's memory had no useful bound](bugs/sql-memory-had-no-useful-bound.md).
- [One statement could damage the heap that actors share](bugs/sql-overflowed-the-shared-stack.md). The check for that takes about 0.3 µs, beside 27 for an insert, on a busy machine.
- [The agent forgot its older conversations](bugs/agent-example-forgot-conversations.md), and [a host outlived its cluster](bugs/host-outlived-its-cluster.md).
- [A slow function](bugs/slow-sql-function-runs-on.md), which is open, and [a large scan in Node.js](bugs/large-sql-scan-fails-in-node.md).

`TestAHandlerMayReturnAmidItsGoroutinesStatements` had been given a bound on its writers. It still catches a commit that lets go of its lock between pages, in 9 runs of 10.
A minified bundle works if SQLite's package is left out of it, as the guide says, and otherwise fails at its start.
