# A node with a full disk never left

**How it showed.** An outside test of the store filled one of four nodes' disks from outside, and removed that node. Its replicas moved, and it then waited "for its last 0 replicas" for ever.

**Cause.** It took being ready as its proof that it knew the shards' members, and a full disk is never ready.

**Fix.** A voter's recent word on each shard's members does too (`node/balance.go: balance`).

**Test.** `TestANodeWithAFullDiskLeaves`.

**Cost.** None.
