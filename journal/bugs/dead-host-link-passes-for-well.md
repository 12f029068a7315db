# A dead link between a host and a node fails calls, and the status says that all is well

Found by an outside check of clients' records under faults. One host lost its link to one node. 30 s later, calls through that node to that host's actors still failed after 9.5 s. `berth status` said "All is well", and `/servingz` gave 200. If every host loses that node, its shards' actors fail through every node. It showed in 3 of 3 runs.

**Cause.** `gateway/gateway.go: path` reaches a host only directly, and `node/status/assemble.go: hosts` believes any node that hears it.

**Fix.** A node cannot tell a dead link from a dead host, but its neighbours can. Each Status within a datacenter has a checksum of the hosts that its sender hears, and a list while checksums differ (`cluster/health/hostlinks.go`).

- After 1 s, a call for a missed host goes by way of the node that leads its shard, as a call from abroad does.
- After 5 s, the status names the link, and the node hands over its shards.

| Option | |
|---|---|
| Call such a node slow | Rejected. A tenant could take nodes out of a load balancer, by where its hosts connect. For the same reason only one node of a datacenter hands over, the one that misses most. |
| Hand over only if a node hears no host at all | Written first. It left a kind's only host unable to serve a third of its actors. |
| Report any node that finds a host silent | Rejected. Every host that starts or stops would be a problem for a moment. |
| Relay a host's own frames | Not built. It would mend any number of dead links, but needs both SDKs to change. |

**Cost.** New fields in Status and Report, which earlier releases ignore. If a second node also misses every host of a kind, that kind's actors in its shards do not wake, and the status says why.

**Tests.** `TestACallGoesRoundADeadLinkToItsHost`, `TestANodeThatDoesNotHearAHostIsAProblem`, and `internal/cluster/health/hostlinks_test.go`.
On real nodes, with a host patched to shun one of three, no call through any node failed. Without the fix, calls through all three did.
`TestEachNodeThatHearsNoHostHandsOverItsShards` shows what is left, and is expected to fail. To let a second node hand over would give tenants the power that the table rejects, so the next thing to try is the relay.
