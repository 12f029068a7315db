# One small disk refused writes when its peers' answers were slow

**How it showed.** On an overloaded machine, `TestOneDiskThatFillsDropsOutAndComesBackAfterDeletes` had 20 writes refused as `disk_full`, although two of the three disks had room.

**Cause.** A shard goes by the fullest voter that a commit needs, and leaves out those that are silent. A voter counted as silent once the question that it had last answered was 2 s old.
That is also so if the answer has waited behind entries, or if the leader itself was held up. The nodes' logs were not kept, so this is inferred: a peer may instead have been silent in truth, and the refusals right.

**Fix.** A voter is silent once the leader has run for 2 s since its last answer arrived (`store/space.go: shardSpace`).

**Test.** `TestAVoterWhoseAnswersAreSlowStillLendsItsSpace`, in `internal/store`, which failed before.

**Cost.** None.
