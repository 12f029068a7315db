# The TypeScript test kit took requests that a cluster refuses

**How it showed.** An outside test that built a product from the documents found it. A body of 1.5 MB, an empty key, a key of 2,000 bytes and the idempotency key `order 17` all passed in a `TestCluster`, and failed on a cluster.

**Cause.** Its home in memory lacked a gateway's checks, and its actors the client's.

**Fix.** `TestActor` uses the client's own checks, and `Home.submit` has a gateway's two limits. A handler's calls pass there too.

**Test.** "a test cluster refuses the requests that a cluster does", in `random-values.test.ts`.

**Cost.** None.
