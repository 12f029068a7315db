# Every migration read all rows that have a foreign key

**How it showed.** To add a column to a table of 1 MB read all of its 250 pages. On a large actor that would outlast the handler, so every statement would fail from that deploy on. In Node.js the check also ignored `timeLimit`.

**Cause.** Migrations ran without foreign keys, so that a table could be rebuilt, and `pragma foreign_key_check` then checked the whole database.

**Fix.** Only a migration that drops a table runs so. The others run with foreign keys on and deferred, which costs only as much as they change, and their deletions cascade as any other's do.
We considered checking only the tables that the authorizer saw written. Renames and new columns with defaults would each have needed a rule.

**Tests.** `TestASmallMigrationReadsLittle`, and its twin in `sqlite.test.ts`. Both failed before.
