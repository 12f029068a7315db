# Two nodes that knew nothing made each other current

**How it showed.** A tester of the operator's tools revoked a subject, added two nodes, and started them while all others were out of their reach. After 3 s both let that subject in.
When their links came up, 3 to 6 of its writes were saved before they heard of the revocation. That broke S5.

**Cause.** When a [canvass](revoked-subject-served.md) ran out of patience, an answer from any other node was enough. Two nodes that had been current, and lost their other links together, also kept each other so for ever.

**Fix.** A canvass counts only if the leader of some shard has answered it, in the node's own datacenter or in a majority of them (`node/admin/canvass.go: reachedLeaders`). The node itself may be that leader.
A leader needs most of its shard's replicas, so nodes that have only lost their links have none. A datacenter that is cut off has one as soon as it has anything to serve, and so has a new cluster.
This adds a condition and removes none: a node waits for the others at least as long as before.

A datacenter that is cut off and has no leader is now not current, so its callers were no longer told what it waits for. Two tests in `e2e` showed that: `TestADatacenterThatCannotServeSaysWhyAndCanBeVouchedFor`
and `TestAnOldDiskCannotOutvoteTheTruth`. Such a node now refuses as its gateways would (`node/blocks.go: leaderless`).

**Options that lost.** Counting only nodes that are current would never let a datacenter restart in a cut, and would still let two nodes keep each other current.
Counting most of a datacenter's nodes fails when it grows from one node to three, since the new ones are then most of it.

**Tests.** `TestOnlyALeaderSpeaksForADatacenter`, which has a mutant, and `TestNodesThatHaveLostTheirLeadersDoNotKeepEachOtherCurrent`, in `internal/node/admin`.
The other tests there keep their expectations, but their made-up nodes now say who leads.

**Cost.** A node whose datacenter has no leader at all refuses tenants after 5 s, unless it reaches leaders in a majority of the datacenters. Before, it could still pass on calls whose routes it had cached.
In a cut, a datacenter that has had no leader for that long may refuse tenants for up to 3 s after it elects one.
The answer to a `Canvass` has a new optional field, `leads_nothing`, and the protocol keeps its version. An older node never sets it, so its answer counts as a leader's until it is upgraded.

**Attacked.** A tester found that [two of five nodes that led a shard](minority-misses-revocation.md) still served a revoked subject, as they had before this fix. The first case no longer shows.
On real processes, these took as long as with the build before: a first start, a power cut of everything, a vouch after a restart in a cut, an election in a cut, and a rejoin after two of three disks were emptied. They did with a mix of both builds too.
Hosts still connect to a node that is not current, and one that knew of a rollback still stopped a wrong vouch from serving old state. Of nine changes made to `canvass.go` by hand, the tests caught seven, and now catch eight. The ninth only ends a failing canvass sooner.
