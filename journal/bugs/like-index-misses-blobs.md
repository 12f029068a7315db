# After a change of language, an index with `LIKE` missed rows

**This bug is open.**

**How it showed.** An outside test of the SDKs found it. Go filled a table of blobs with a partial index `where body like 'urgent%'`. In TypeScript a query by the index found no row and a scan one, and a delete called the database malformed. `GLOB` did the same.

**Cause.** Only TypeScript's build matches a blob with a pattern, and [only indexes that round](two-builds-disagree-on-an-index.md) were rebuilt.

**Tried, and undone.** Both SDKs also rebuilt those that call `like` or `glob`. That passed the script. But an outside test then found that a rebuild which fails makes every statement fail, even `drop index`.
It failed for an index that also has a function that the build lacks, for a unique one on blobs, and for a large one. The first and last need only text, which is far more common than blobs.

**To try next.** Rebuild only if the table has a blob in a column that the pattern reads, and let a failed rebuild lock only that table. That would also help an index with `pow`.

**Test.** `TestAnIndexIsRebuiltIfAnotherBuildMayHaveMatchedOtherRows` is expected to fail.
