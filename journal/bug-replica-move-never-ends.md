# The move of a replica may never end

**Open.** The move of a replica to a node with too little room blocks every rebuild, and a move beside a slow node can change leaders again and again.

**Cause.** The choice of a node ignores the shard's size, and a change of leader starts a move again.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `stuck_move_test.go` in `internal/store`.
