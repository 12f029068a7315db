# One dead link takes two nodes out of a load balancer

**This bug is open.** Found by an outside check of clients' records under faults. The link between two nodes of three died. Both served every call, but both gave 503 on `/servingz` for as long as the cut lasted, and falsely said that a shard was about to go on from the newest disk. It showed in 3 of 3 runs, in all 60 probes.

**Cause,** by reading only. `node/node.go: Serving` overlooks the store's complaint only if `someShardsStopped`, and none has stopped.

**Left to try.** Overlook that complaint whenever the node can still have calls served. That has not been tried.

**Test.** None yet.
