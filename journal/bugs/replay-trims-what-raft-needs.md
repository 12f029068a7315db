# After a paced replay, a node crashed at its next election

Found by reading what Raft asks of its storage, and then shown in the store's simulator. It was never seen on real processes. The fix of [another bug](replay-ignores-memory-budget.md) had bred it.

**How it showed.** Three nodes of 16 or 32 shards crashed with long logs, and started with small write buffers. A leader was then cut off while its flushes stalled.
In 12 of 20 runs it panicked with "error scanning unapplied entries". The tests of replays had one shard.

**The cause.** While the buffers are full, a replay does not tell Raft what it has applied. A flush then takes the shard's data past that point, other shards fill the buffers again, and `retain.go` dropped the log up to the flush.
Before an election Raft reads every committed entry that it takes for unapplied, to look for a change of members.

**The fix.** The log is dropped only up to `replica.droppable`, which is the lower of what is flushed and what Raft has been told. All 20 runs pass.
To tell Raft at each flush was not tried: it would hand over more entries while the buffers are still full, which is the bug that the pacing mends.

**The test.** `TestAReplayKeepsTheEntriesThatRaftTakesForUnapplied` checks the rule after every step, and so fails before any election.

**The cost.** During such a replay, the log keeps one more batch of entries for each shard.
