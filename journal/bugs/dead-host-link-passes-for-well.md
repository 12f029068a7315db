# A dead link between a host and a node fails calls, and the status says that all is well

**This bug is open.** Found by an outside check of clients' records under faults. One host lost its link to one node. 30 s later, calls through that node to that host's actors still failed after 9.5 s. `berth status` said "All is well", and `/servingz` gave 200. If every host loses that node, its shards' actors fail through every node. It showed in 3 of 3 runs.

**Cause,** by reading only. `gateway/gateway.go: path` reaches a host only directly, and `node/status/assemble.go: hosts` believes any node that hears it.

**Left to try.** Forward such calls by way of the leader, and have the status name the link. Neither has been tried.

**Test.** None yet.
