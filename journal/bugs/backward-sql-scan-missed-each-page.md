# A statement that read backwards took a round trip for each page

**How it showed.** [Awaited statements](../sql-that-is-awaited.md) had run only in the test kit. On a real cluster, counting a table of 100 MiB worked, but `pragma integrity_check` overran its handler's 5 s.

**Cause.** SQLite checks a tree from its last cell to its first, and `order by … desc` goes the same way. A miss reads ahead only towards higher keys. Both SDKs had it.

**Fix.** After eight steps down, the file reads a stretch of up to 256 lower pages in rising order, and keeps it for the statement. Each stretch is then about ten round trips.
To ask the home for reversed ranges would make that four, but needs a direction in every layer down to the cache, and in the protocol with Node.js's thread. We did not build that.
In Node.js the count, the check and a `DROP TABLE` now take 4.9 s together, in one run on a busy machine. So one call still cannot read gigabytes.

**Tests.** `TestAStatementThatReadsBackwardsSeldomSeeks`, which sees about 2,000 seeks without the fix; `sqlite-descent.test.ts`; and the soak test `TestAwaitedSQLReadsAndDropsALargeTable`.
