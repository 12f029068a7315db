// Package node is the `berth node` process. It connects the pure packages to sockets, disks and clocks:
//
//	links, hosts, clients, HTTP ──► a lane (gateway) ──► a leader (directory, home) ──► store
//
// There is one lane and one leader for each shard. Whoever read a frame runs its lane, under a mutex. Leaders and the store
// are tasks of package loop, so one thread takes a frame the whole way. Nothing on these paths blocks; a full queue drops,
// and the sender repeats.
//
//   - Starting and stopping: run.go, drain.go, origins.go, versions.go. memory.go shares out the memory budget.
//   - Coming in: serve.go for hosts and clients, backend.go for HTTP, sockets.go for WebSockets, links.go for other nodes.
//     access.go checks tokens, and trust.go other nodes' frames. heartbeat.go takes hosts' heartbeats.
//   - A request's way: lane.go, forward.go, inbox.go, leader.go. Reads of the disk go to readers.go, and long ones to aside.go.
//   - The other nodes: dial.go, occupant.go, outdated.go, roster.go, reach.go, balance.go, health.go, contention_linux.go. clients.go tells clients who leads.
//   - What an operator sees: metrics.go, scrape.go and stats.go for /metrics; report.go and warnings.go for the status;
//     traffic.go for who is busiest; eventlog.go for the log. operator.go has the advice of /readyz, and takes an operator's vouch.
//
// # A lost node
//
// A closed connection starts the elections for that node's shards at once (store/leader.go). Only a node that falls
// silent is waited for, for about half a second, or 300 ms longer if the shard has had a silent leader in the last 10
// s. A client gives up on a silent node as soon as another has taken one of its shards (client/nodes.go: frozen). Every
// node says which shards it leads, and gateways and clients send to the leader. A request with no way to go waits for
// that news to change (gateway/retry.go: block).
//
// A leader's reads are tied to its term, so one that is held up never takes its successor's commits for its own
// (base/kv/term.go). It does not wait for the disk: a frame whose records are not in memory is parked (shard/parking.go)
// while the node's readers fetch them (readers.go). A leader whose turn or read hangs gives up its shard (health.go: check).
//
// A node that is told to stop turns /readyz off, hands its shards over, and finishes the requests that it has
// (drain.go). One that starts turns it on only once it has caught up and been given its shards back (node.go: Ready).
// Load balancers check /servingz, which one stopped shard does not turn off (node.go: Serving).
//
// # Adding and removing nodes
//
// The roster lists every node that there has been. A datacenter's first shard puts its changes in order
// (shard/amend.go). From there it is gossip, which only grows (cluster/roster.go, roster.go), and a node tells its
// hosts and clients. Which nodes hold a shard, its members, is a separate matter that only its datacenter knows. Each
// node works out the next move from those (cluster/balance/balancer.go),
// and the shard's leader makes it: a learner, a fourth voter, and then one voter fewer (store/swap.go). A dead node's
// replicas are moved in the same way. A new node gets no replica until every datacenter knows of it, since a shard that
// recovers from old disks must know which nodes to hear from (reach.go).
package node
