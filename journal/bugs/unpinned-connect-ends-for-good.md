# A connect by key that raced with a destroy was refused for good

**How it showed.** A tester of the clients found it on separate processes, with no fault. An actor had one socket through a node, and was busy with a stream. A second connect, with no pin, waited behind that, and the actor was destroyed.
The new socket ended with 1008 and `stale_actor`, and was not retried. With no other socket on that node, it opened on the key's next actor.

**Cause.** A node pins a connect to the actor that its other sockets for the key have. If that ends while the connect is in doubt, the answer is `stale_actor`, which both clients take to be about a pin of their own, and do not repeat.

**Fix.** A connect that has no pin is refused as `unavailable` instead, or with 1013 (`node/httpapi/connect.go: serveSocket`). It keeps its `"maybe"`, since the old actor's hook may have run. Both clients repeat that.
The tester's script then opened its socket each time.

**Test.** `TestOnlyAPinnedConnectIsRefusedAsStale`, in `internal/node/httpapi`. The mutant is `httpapi_calls_an_unpinned_connect_stale`.

**Cost.** None.
