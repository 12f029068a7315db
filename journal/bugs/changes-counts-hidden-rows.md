# `changes` counted the rows that full-text search wrote for itself

**How it showed.** An outside test of actors' state found it, in both SDKs. To create an `fts5` table counted 1, and three inserts before a `create index` counted 4.

**Cause.** SQLite's count was added after any statement during which its total had moved.

**Fix.** It is added only after a statement that writes, and whose first word is that of an insert, update or delete.

**Tests.** `TestChangesCountsOnlyAStatementsOwnRows`, and its twin in `sqlite.test.ts`.

**Found on the way.** Go gave SQLite all the rest of a script for each statement, so the time of a long migration grew with its square. It now gives only the start (`prepareFirst`).

**Cost.** None that was measured.
