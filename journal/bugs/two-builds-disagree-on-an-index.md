# After a change of language, an index on `pow` missed rows

**How it showed.** An outside test of what Berth assumes of its libraries found it. Go filled 1,000 rows, with an index on a column that is generated with `pow`. TypeScript found 530 of them by their own score.

**Cause.** The two builds of SQLite round mathematical functions differently.

**Fix.** The first four bytes of the header's stamp now name the build that wrote last. A connection that opens another build's file rebuilds each index whose `EXPLAIN REINDEX` shows a call of such a function.

**What lost.** A longer header, which earlier hosts refuse. One implementation of those functions for both builds, which would spoil the indexes that either has filled already.
To rebuild also when the stamp names no build: an upgrade alone would then lock a database whose index is too large for one call. So write once with this release before a change of language, or add a migration with `REINDEX`.

**Tests.** `other_build.txt`, which both SDKs run. The rebuild now [waits for a statement that uses the table](like-index-misses-blobs.md).

**Cost.** A stamp has 8 random bytes, and not 12. After a change of build, even a read rewrites such indexes, and fails if they pass a call's limits. Go hosts on different processors count as different builds.
