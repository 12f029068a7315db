# A stolen node key outlasted its authority

**How it showed.** Ten seconds after the old root had been withdrawn by the documented steps, a certificate under it still had a link to a node, and wrote to an actor with no token.

**Cause.** A certificate was checked in the handshake, and at a reload for the links that existed then. A dialler has 4 s between its handshake and its Hello. One that was in between at the reload was checked by neither.

**Fix.** The certificate is checked against the present roots whenever a node begins to believe a peer: at its Hello (`admitNode`), at the answer to a swap of rosters, and once its connection is in its link's slot (`serveNode`).
That last check follows the installation, so every reload either comes before it or finds the connection.

Hosts and the Go client had the same fault: they checked a node's certificate only as they connected, so a thief at a node's address kept them, and their new tokens. In both SDKs they now look at their file once a second,
and connect anew when a root has left it (`net/pki/withdrawal.go`, `watchRoots` in TypeScript). One that is given a TLS configuration of its own, and no file, must be restarted.

**Tests.** `TestReplacingTheAuthorityShutsOutAStolenKey` in `e2e`, and `TestACertificateIsCheckedAgainAtTheHello` in `internal/node`.
`TestHostsAndClientsLeaveANodeWhoseRootIsWithdrawn` in `e2e` has both SDKs. The first had been failing for a wrong reason: it asked the stolen node for its process number after it had killed it. It now asks before.

**Cost.** Two more checks of a certificate for each connection between nodes. The withdrawal of a root costs every host and client one reconnection.

The new order of `TestReplacingTheAuthorityShutsOutAStolenKey` was checked independently: it only learns the node's process sooner, and demands the same.
