# One small disk refused writes while a large one paused

**How it showed.** On an overloaded machine, `TestOneDiskThatFillsDropsOutAndComesBackAfterDeletes` had 2 writes refused as `disk_full`, although two of the three disks had room.
The slowest read of that run took 3.8 s. The test had [failed in this way before](slow-answer-fills-disk.md), and that fix covered only answers that were held up on their way.

**Cause.** A shard went by the fullest voter that a commit needs, among those that had answered within 2 s. So whenever one large disk's node gave no answer for 2 s, the small disk spoke for the shard.
The nodes' logs were not kept, so it is not known which of two ways led there. The store's simulator shows both.

- An answer waits until its sender's log is durable. A node in one slow sync therefore counted as gone, while it replied to every heartbeat.
- The small disk stood in for a silent node even when it was full. It then takes no entries, so nothing can commit until the silent node is back, and a refusal protects nothing.
  Its advice, to delete something, cannot be followed either.

**Fix.** A voter that replies to heartbeats lends its space for the 5 s after which it is due to be suspended. Silent voters are left out only if the others can commit without them (`store/space.go: shardSpace`).

Counting every voter until it is suspended would be simpler. It lost because a nearly full disk would take 3 s more of unlimited writes after a peer has died, and if it fills then, even deletes cannot commit.
So writes are still refused if a node is wholly silent for 2 s while the shard commits on a disk that is into its reserve.

**Tests.** `TestAVoterInASlowSyncStillLendsItsSpace` and `TestAFullVoterDoesNotStandInForOneThatIsPaused`, in `internal/store`. Both failed before.
