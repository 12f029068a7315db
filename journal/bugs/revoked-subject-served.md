# A revoked subject was still served

**How it showed.** A node that was down during a revocation took up to 72 of that subject's writes after it started. And a revoked subject kept all of its namespace's connections by asking for `/healthz`, which locked the other users out.

**Cause.** A node went by `blocked.json` until shard 0 answered, and that file has only what the node knew when it stopped. If its whole datacenter had been down, shard 0's first answer was as old.
An HTTP connection counted for the last good token that it had shown, until it closed.

**Fix.** A node's copy of the namespaces now expires (`namespace.Set.Current`). It starts expired, and expires 5 s after the node last asked with success, so a freeze or a loss of its links counts as being down.
While it is expired, requests get `unavailable`, WebSockets' messages wait, and hosts get no lease, state or call. The cluster's admin can do all but call.

Shard 0's answers keep a copy current, but do not make it so. For that a node *canvasses* (`node/admin/canvass.go`): it asks every other node for what that has in memory.
It stops at the answer of a neighbour that is current, or of a majority of the datacenters, or else after 3 s. Then it closes what is open to those who have been stopped, and only then lets anyone in.
So a datacenter that restarts in a cut goes by what its own nodes know, and serves. A node also canvasses while shard 0 is silent, so a revocation now reaches a datacenter whose shard 0 is down.

An HTTP connection has a watch on its last token. When that is revoked, suspended, expired or withdrawn, the connection is a stranger's again: it counts against no namespace, and is closed when the node needs its place.
It is not closed at once, since a proxy may be sending another user's request on it. A request's token is also checked again after its body has been read, which a caller could otherwise hold back.

**Found by review, and fixed.**
- A thawed node wrote to WebSockets and HTTP streams what had arrived during its freeze, before it had heard of the revocation. Both now wait until it is current, and a socket whose token has lapsed gets only its close.
  `TestAThawedNodeHoldsASocketsMessagesUntilItKnowsWhoIsRevoked` and `TestAThawedNodeHoldsAStreamsPartsUntilItKnowsWhoIsRevoked` show it.
- It did the same with a stream's parts on a native connection. It now holds them, in order, until it is current (`node/heldparts.go`). By then it has closed a revoked subject's connection.
  `TestAThawedNodeHoldsAClientsPartsUntilItKnowsWhoIsRevoked` shows it, and has a mutant. A node holds at most 32 MiB, and closes the connection of a client whose part does not fit.
- The expiry was on the runtime's clock, which stops while a machine sleeps, so a node woke up current. It is now on `clock.Now`, as leases are. No test suspends a machine.
- A node asked each neighbour once. In a cut, one that heard "not current" waited its whole 3 s, however soon that changed. It now asks again (`TestANodeNoticesThatItsNeighbourHasBecomeCurrent`).
- The only node of a cluster waited 3 s for nobody (`TestTheOnlyNodeOfAClusterWaitsForNobody`).

A node that is not current can let a host's session end during a trial. That quarantine ends with the first heartbeat that it passes on, as after any pause.
A thawed node still passes on answers to calls that it had admitted.

**Options that lost.** Waiting for shard 0 would stop every shard with that one, and be wrong after a whole datacenter's absence. Waiting for a majority would stop a datacenter that is cut off.

**Tests.** `TestWhenANodeThatHasStartedLetsTenantsIn` and `TestANodeKeepsUpWithoutShardZero` in `internal/node/admin`, `TestANodeThatMayHaveMissedARevocationLetsNoTenantIn` in `internal/tenant/auth`,
and `TestARevokedSubjectsConnectionStopsCounting` and `TestABodyThatIsHeldBackDoesNotOutlastARevocation` in `internal/node/httpapi`.
In `e2e`, `TestARevokedSubjectIsRefusedByANodeThatWasDown`; and in its soak `TestANodeThatWasDownHonoursARevocation`, `TestADatacenterThatWasDownHonoursARevocation` and `TestARevokedSubjectGivesUpItsConnections`.

**Cost.** A node that starts refuses tenants until it has a link to a neighbour that runs, or for 3 s if its whole datacenter has restarted without a majority in reach.
One that hears no other node and leads no shard refuses them after 5 s; it could serve nothing anyway. Each request reads the clock once more. The protocol has a new message, `Canvass`.
A message to a socket or a stream reads the clock too.
