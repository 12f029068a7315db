# A request whose body stalled was refused for good

**How it showed.** On an overloaded machine, a valid write in `TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom` got `400 bad_request`, not retryable: "the body cannot be read: i/o timeout".

**Cause.** A node allows 30 s for a request's body, and took every failure to read it for the caller's mistake. But the time also runs out while the node is paused, or the network is cut.

**Fix.** That case is now `timeout`: retryable, and not executed. [A later fix](cut-request-is-final.md) did the same for headers, and for a connection that ends.

**Test.** `TestABodyThatStallsIsRefusedAsRetryable`, in `internal/node/httpapi`, and a mutant.

**Cost.** None.
