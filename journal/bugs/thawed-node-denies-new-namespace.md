# A node that had been frozen said that a new namespace did not exist

**How it showed.** A tester of the clients froze a node for 7 s, created a namespace, and let the node go on. For up to 0.2 s it answered a good token with 404 `unknown_namespace`, in two runs of two. Both SDKs take that as final.

**Cause.** A node that had once had all of its datacenter's records denied any other name, even when it knew that it was not current. The fix of [a missed resume](missed-resume-gives-final-refusal.md) had left this refusal out.

**Fix.** It now goes through the same rule (`tenant/auth/meter.go: RetryableIfStale`), for requests and for new connections. The tester's script then got only `unavailable` from that node, until it had caught up.
After a shorter pause, a pause of several nodes, or in a cut, a node can be current without the record, which took [another fix](unheard-namespace-is-denied.md).

**Tests.** `TestANodeThatMayHaveMissedACreateDoesNotDenyTheNamespace` in `internal/tenant/auth`, and `TestANodeThatMayHaveMissedACreateDoesNotDismissTheNamespacesClients` in `internal/node`.

**Cost.** A caller that has mistyped its namespace may retry until the node is current.
