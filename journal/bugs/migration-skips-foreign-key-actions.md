# A migration that only seemed to drop a table lost its foreign keys' actions

**How it showed.** An outside test that followed other testers' leads found it, in both SDKs. A migration ran `alter table guests drop table_no`, deleted a guest, and added another. The new guest had the deleted one's card.

**Cause.** A pattern decided whether a migration drops a table, and so runs without foreign keys. It matched that column, comments, strings, and a `drop table if exists` that drops nothing.

**Fix.** The pattern only chooses the first try. If SQLite's authorizer then hears of no drop, that try is rolled back, and the migration runs with foreign keys.

**What lost.** To try with foreign keys first. Every rebuild would copy its table twice, and one that just fits its time would no longer.

**Tests.** `TestOnlyAMigrationThatDropsATableSkipsForeignKeyActions`, and its twin in `sqlite.test.ts`.

**Cost.** A migration that only seems to drop a table runs twice.
