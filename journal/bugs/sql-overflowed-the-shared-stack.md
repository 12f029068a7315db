# One statement could damage the SQLite that a Node.js host's actors share

**How it showed.** A pattern for `LIKE` with 20,000 wildcards, which a user could type into a search, threw a `RangeError` from inside SQLite.
So did 30 nested views with 900 additions each, and the program then gave no further answer. SQLite limits each kind of nesting, but not their product.

**Cause.** All connections share one WebAssembly heap and stack. An exception skips SQLite's cleaning up, and leaves the stack's pointer where it was.
That stack has 512 KiB, and SQLite's static data lies just beyond it, with no guard. In Go each connection has its own heap, and the statement merely fails.

**Fix.** After each statement we check the stack's pointer, and a canary of 2 KiB near the stack's end. If either has changed, the statement fails, every connection is forgotten, and the heap is put back from a copy of 8 MiB that was made at the start.
Connections hold nothing that matters, so other actors only open theirs again. Both SDKs also limit a pattern to 1,000 bytes, where SQLite's default is 50,000.

**Tests.** "a statement that overflows the stack harms no other" in `sqlite.test.ts`, `TestAStatementThatOverflowsTheStackOnlyFails`, and two lines of `statements.txt`.
