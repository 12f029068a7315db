# In Node.js, SQL that reads over 64 MiB can fail

**This bug is open.** A statement is synchronous, so its misses stop the host. When they take too long the handler is run again, and all that it has read is kept so that it gets further. That is bounded at 64 MiB, past which the call fails with `too_large`.
A scan, `DROP TABLE` and `pragma integrity_check` all read a whole table. In Go a miss stops only its goroutine, so they are limited only by the handler's time.

To keep more would only move the limit. The fix is a statement that can be awaited, with SQLite in [a thread of its own](slow-sql-function-runs-on.md).

**Test.** "a table of 100 MB can be read when its pages are late", in `sqlite.test.ts`, is expected to fail.
