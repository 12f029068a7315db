# The TypeScript test kit swallowed a close hook's call

Found by an outside test that built a product from the documents.

**How it showed.** `onConnect` and `onClose` made the same call. In a `TestCluster` the second got the first's reply, and did nothing.

**The cause.** The kit gave a connect no idempotency key, so both hooks made their keys from the connection and the number 0.

**The fix.** It gives one, as a gateway and Go's kit do.

**The tests.** `repeated-work.test.ts`.

**The cost.** None.
