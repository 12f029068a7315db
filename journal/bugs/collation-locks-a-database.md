# After a change to TypeScript, one index failed every statement

**How it showed.** An outside test of the SDKs found it. Go made an index with `collate uint`. In TypeScript even a read of another table failed, and so did `drop index`.

**Cause.** [The rebuilding of indexes](two-builds-disagree-on-an-index.md) bred it. That compiles a `REINDEX` of each index before the first statement, and this one does not compile.

**Fix.** TypeScript passes over an index that it cannot compile. Its table can be read, and can be written once the index is dropped: [the rest is open](language-change-locks-a-table.md). Go has every function and collation that an index can use in TypeScript.

**What was left.** `EXPLAIN` compiles an unknown function. So an index on both `pow` and a function that only Go has was rebuilt, which failed, and then so did every statement. Since [the fix for `LIKE`](like-index-misses-blobs.md), that locks only its table.

**Test.** "an index that only Go's build can fill locks no other table, and can be dropped", in `sqlite.test.ts`.
