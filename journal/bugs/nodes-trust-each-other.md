# What a removed node's certificate is still good for

**Partly fixed.** Found by a reading of the documents, which said that no certificate can be revoked.

**What it does not get.** Nodes give it no link, take no roster or seal from it, and do not let it enlist again. `TestARemovedNodesCertificateGetsOnlyTheRoster` holds all but the seal.

**What it gets.** Each greeting is answered with the present roster, which has the nodes' addresses. A removed node learns from that answer that it must stop.
Hosts and clients took any certificate under the root for a node's. And any node that relays a call can alter it, since a signature would cost more than the call.

**Tried.** An answer with names and standings but no addresses passed its test, and was taken out. Before it stops, the removed node may pass that roster to a neighbour that has missed both the removal and an addition.
A node keeps the first address that it learns for another, so that neighbour could never dial the new node. A refusal in place of the roster would leave removed nodes of earlier releases running.

**Fix.** A welcome names the cluster's removed nodes. Both hosts and the Go client then fail the handshake with such a certificate, before they show a token, and close any connection that has one (`transport/removals.go`).
It costs one field, which older programs ignore. The tests are `TestHostsAndClientsShowNothingToANodeThatTheyKnowWasRemoved` and `TestARemovedNodesCertificateIsBarredOnceThatIsKnown`.

**What stays.** Callers over HTTPS check only the name in their URL. And a process that has just started has had none, and the thief of a certificate would answer it first.
It would need another node's word for the one that it has reached, or certificates that expire within hours. The first stops the clients of a lone survivor, and the second a datacenter that is long cut off from its authority.

**Test.** `TestAClientDoesNotTakeARemovedNodeForItsDatacenter` is expected to fail.
