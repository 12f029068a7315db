# A cut-off node with no replica could mark a voter as removed

**How it showed.** A tester of the core found it by reading. A test of the store confirmed that such a node stays ready with stale members. The whole story has not been played on real processes.
A node with no replica is cut off from its datacenter's others, and one of those becomes a voter. An operator asks that one to leave, and the news comes by way of another datacenter. If the leaving node then cannot be reached, it is marked as removed.
That cannot be undone, and the node's next start tells the operator to delete a folder that a shard still counts on.

**Cause.** The balancer took a ready store to have current members. A voter that is cut off loses its leader, and so is not ready. A node with no replica needs to be told of the members only once.

**Fix.** A node marks another as removed only if, for every shard, a voter that vouches has had the same members in the last 2.5 s (`store/poll.go: membersAreCurrent`, `node/balance.go: seeOut`).

**Tests.** `TestACutOffSpareDoesNotTakeItsMembersForCurrent` in `internal/store`, and `TestStaleMembersRemoveNoNode` in `internal/node`. The mutants are `store_takes_stale_members_for_current` and `node_removes_by_stale_members`.

**Cost.** While any shard has no voter that vouches, a leaving node stays listed as leaving. No format changes.

**Attacked.** A tester removed one or two dead nodes, voters and spares, together and in turn, from datacenters of 4, 5 and 6 separate processes, some of them cut off from the other datacenters. Each removal ended within 10 s.
So did that of two dead voters of one shard, after `berth dc vouch --off`. With only two live nodes left, a removal waits until a node is added, as it did before the fix.
