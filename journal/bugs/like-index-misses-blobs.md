# After a change of language, an index with `LIKE` missed rows

**How it showed.** An outside test of the SDKs found it. Go filled a table of blobs with a partial index `where body like 'urgent%'`. In TypeScript a query by the index found no row and a scan one, and a delete called the database malformed. `GLOB` did the same.

**Cause.** Only TypeScript's build matches a blob with a pattern, and [only indexes that round](two-builds-disagree-on-an-index.md) were rebuilt.

**Fix.** Both SDKs also rebuild those that call `like` or `glob`.

**Tests.** Two more cases of `TestAnIndexIsRebuiltIfAnotherBuildMayHaveRoundedIt`, and of its twin in `sqlite.test.ts`.

**Cost.** Such an index is rebuilt once after a change of build, even if it has only text.
