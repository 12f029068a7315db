# In Node.js, SQL had no way to read over 64 MiB

**How it showed.** A scan, `DROP TABLE` or `pragma integrity_check` of a large table failed with `too_large`. In Go a miss stops only its goroutine, so they are limited only by the handler's time.

**Cause.** A statement is synchronous, so its misses stop the host. When they take too long the handler is run again, and all that it has read is kept so that it gets further. That is bounded at 64 MiB. To keep more would only move the limit.

**Fix.** [A statement can be awaited](../sql-that-is-awaited.md), and then runs in a thread of its own. A synchronous one keeps the limit, as a synchronous scan of keys does, and its error names the awaited form.

**Found on the way.** A handler that had been run again kept *every* page that it read afterwards, even those that it awaited. An export of 10 GiB would have been held whole. The cache now holds no more than the limit, and nothing that is awaited.

**Built, and dropped.** Past the limit, `demand` asked for the late page once more, in place of failing. That passes the test below, whose home answers every second request.
A real reader gives up at once on a node that has been late, or once it has blocked for 200 ms, until the event loop has run. To wait on regardless would stop the heartbeats, and cost every actor of the host its lease.

**Test.** "a table of 100 MB can be read and dropped when its pages are late", in `sqlite.test.ts`.

"a synchronous statement reads 100 MB whose pages are late" shows what is left, and is expected to fail.
