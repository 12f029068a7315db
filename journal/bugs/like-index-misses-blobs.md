# After a change of language, an index with `LIKE` missed rows

**Open in part:** for a large table whose only blobs are far from both of its ends.

**How it showed.** An outside test of the SDKs found it. Go filled a table of blobs with a partial index `where body like 'urgent%'`. In TypeScript a query by the index found no row and a scan one, and a delete called the database malformed. `GLOB` did the same.

**Cause.** Only TypeScript's build matches a blob with a pattern, and [only indexes that round](two-builds-disagree-on-an-index.md) were rebuilt.

**Tried, and undone.** Both SDKs also rebuilt those that call `like` or `glob`. That passed the script. But an outside test then found that a rebuild which fails makes every statement fail, even `drop index`.
It failed for an index that also has a function that the build lacks, for a unique one on blobs, and for a large one. The first and last need only text, which is far more common than blobs.

**The fix.** A connection that opens another build's file only lists the suspect indexes, in a table. SQLite's authorizer says which tables each statement uses, through its views, triggers and foreign keys too.
Just before the statement runs, the suspects of those tables are rebuilt: one that rounds or that makes a blob always, and one with a pattern only if a column that it names has a blob.
So a table of text is never rebuilt, and a rebuild that fails, for whatever reason, fails only statements about its table. `drop index` uses no table. The same now holds for [an index that rounds](collation-locks-a-database.md).

| What lost | Why |
|---|---|
| To rebuild as the connection opens, and catch a failure | A timeout or too many pages end the whole handler, so they cannot be caught. |
| To remember the suspects in the header or its stamp | Earlier hosts refuse a longer header. One bit in the stamp would have every wake rebuild one table until all had been used. |
| `pragma integrity_check` in place of the search for blobs | It is exact, but looks up every row in every index, and fails on text if the index has a function that the build lacks. |
| To give a database the `LIKE` of the build that filled it | That needs no search. But SQLite does not use an index for a prefix once `like` has been replaced, so fast queries would become scans. |
| To search all of a large table | A scan takes a second or two for each 100 MB, and TypeScript's `exec` has one. That would lock large tables of text, as the first attempt did. |

Those were reasoned about, and not built.

**What is left.** In a database of over 16 MiB the search reads 1,000 rows from each end of the table, or only the first if it has no row IDs. That finds a column of blobs, and one that changed from text to blobs or back.
It misses a few blobs among much text. No bounded read tells that table from one with only text, which must go on working. A cursor could go on with the search in later statements, which would end the wrong answers in time and make reads write until then.

**The cost.** Each new connection looks for the list in the schema. The first statement after a change of language writes the list, even if it only reads, provided that there is a suspect.
A host of 0.3.0 ignores the list, so an actor that changes language and then goes back to that release may keep an index that rounds unrebuilt until it returns.

**Tests.** Both SDKs run `other_build.txt`. It replaces the test of rounding in Go, which expected a rebuild before `select 1`, and the expected failure, which used a table of numbers.
`TestALargeTablesIndexIsRebuiltThoughItsOnlyBlobIsInTheMiddle` is expected to fail.
