# What a removed node's certificate is still good for

**Open.** Found by a reading of the documents, which said that no certificate can be revoked.

**What it does not get.** Nodes give it no link, take no roster or seal from it, and do not let it enlist again. `TestARemovedNodesCertificateGetsOnlyTheRoster` holds all but the seal.

**What it gets.** Each greeting is answered with the present roster, which has the nodes' addresses. A removed node learns from that answer that it must stop.
Hosts and clients have no roster, so they take any certificate under the root for a node's. And any node that relays a call can alter it, since a signature would cost more than the call.

**Tried.** An answer with names and standings but no addresses passed its test, and was taken out. Before it stops, the removed node may pass that roster to a neighbour that has missed both the removal and an addition.
A node keeps the first address that it learns for another, so that neighbour could never dial the new node. A refusal in place of the roster would leave removed nodes of earlier releases running.
