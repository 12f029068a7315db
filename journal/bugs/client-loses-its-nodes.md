# The TypeScript client lost its nodes

**How it showed.** Behind a proxy that rewrites `Host`, the client replaced its URL with the nodes' internal ones, sent its token there, and never worked again. On Node.js, streams and sockets never used the nodes that calls had learned of, and calls forgot them after 30 s without a request.

**Cause.** HTTP and frames each had a list of their own, and each replaced it with whatever `/v1/nodes` said.

**Fix.** There is one list, `client/node-list.ts`, which outlasts the connections. It keeps the given URLs as a last resort. It believes a node's list only if the client reached that node by the node's own URL. A node that is leaving is not in its own list, so the answer now names it in `self`.

**Tests.** `proxy.test.ts` and `learned-nodes.test.ts`. The scripted node of "a client in use takes up new nodes" now answers with `self`, as a real one does; its assertion is unchanged.

**Cost.** `GET /v1/nodes` has one more field. A client that goes round its nodes may try a given one that has left.

A review found that two clients whose URLs differed by a final slash shared connections but not their list, so the second's sockets learned of no nodes. Both are now shared by the same key (`learned-nodes.test.ts`).
The change to the scripted node was checked independently: the test is as strict as before, and its old answer is the one that `proxy.test.ts` requires a client to ignore.
