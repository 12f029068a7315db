# One dead link takes two nodes out of a load balancer

Found by an outside check of clients' records under faults. The link between two nodes of three died. Both served every call, but both gave 503 on `/servingz` for as long as the cut lasted, and falsely said that a shard was about to go on from the newest disk. It showed in 3 of 3 runs, in all 60 probes.

**Cause.** `node/node.go: Serving` overlooks the store's complaint only if `someShardsStopped`, and none has stopped.

**Fix.** A node that has served overlooks its replicas' complaints while it reaches a neighbour only by way of another, unless its disk is full or stalled. `/readyz` stays off, since no other node may then be stopped, and now names the link.
To overlook them always was rejected: a rollout that is paced by `/servingz` would then not wait for a node that has really lost its place.

**Test.** `TestANodeServesWhileItGoesRoundADeadLink`. On real nodes, patched to drop one link's frames, all three gave 200.
