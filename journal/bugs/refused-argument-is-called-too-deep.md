# In TypeScript, `decimal(1.5)` said that its statement was nested too deeply

**How it showed.** An outside test of the SDKs found it, in [the functions that were added](language-change-locks-a-table.md). Each refused argument gave that error, and reset the heap of all connections.

**Cause.** The function asked whether the stack had overflowed, and one sign of that is a stack that is still in use. Inside a function that SQLite has called, it always is.

**Fix.** It asks only for the other signs (`damaged` in `sqlite/overflow.ts`).

**Test.** "an argument that an added function refuses is named as the cause", in `sqlite.test.ts`.
