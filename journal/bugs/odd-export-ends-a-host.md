# An imported age of 2⁶⁴−1 ended every Node.js host

**How it showed.** Found by an outside test of bad input. A hand-made export with right checksums had that age. One call to the imported actor ended both hosts with a `RangeError`.

**Cause.** The entry parsed, so it was not taken for garbled. The host then added to the number, and could not write it.

**Fix.** Both hosts take an entry for garbled if a number that they add to is beyond any actor's reach: an age, a slot's age or number, a task's batches or bytes of output, or an event's number.
Go survived those, but wrapped round, and so could have overwritten live receipts. The actor's calls get `actor_error`, and it can be destroyed. It costs nothing.

**Tests.** `TestANumberThatCouldOverflowIsGarbled`, and `garbled.test.ts`.
