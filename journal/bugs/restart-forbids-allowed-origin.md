# A node that had just restarted refused an allowed origin for good

**How it showed.** A tester of the clients called a namespace from one of its origins while a node restarted. For 100 to 200 ms the call and its preflight got 403 `forbidden`, which is not retryable, in six restarts of six.
After a restart of all three nodes that lasted 4.5 s. A page behind a proxy of its own origin can read that answer, and its client gives up.

**Cause.** A namespace's origins are in its record, which a node that has just started does not have yet. The origin was checked before anything asked whether the node had caught up.

**Fix.** The refusal is `unavailable` until the node has its datacenter's records and is current (`tenant/auth/origin.go: RefuseOrigin`). It still has no CORS headers, and nobody is let in who was not before.
The tester's script then got no 403, in three restarts of one node and one of all three. An origin that was added in the last moments, or during a cut, [can still be refused](unheard-namespace-is-denied.md).

**Test.** `TestOnlyANodeThatKnowsTheOriginsRefusesAPageForGood`, in `internal/node/httpapi`. The other tests there now give their node a complete set of namespaces, and demand the same answers.

**Attacked.** Another tester got no 403 in 14 kills of all three nodes, under 1.7 million preflights, and found the changed tests as strict as before.

**Cost.** A page that really is foreign gets 503 from such a node, and not 403.
