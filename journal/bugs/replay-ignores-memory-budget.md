# A node that has crashed replays its log whatever its budget is

**How it showed.** In [a test of the larger write buffers](../cheaper-commits.md#an-attempt-to-break-it), a node with 2 GiB of log was restarted with a budget of 1 GiB, and took 1.8.
An outside test of size and time killed nodes under 80 MB of writes a second, and restarted them with the same budget. Those stayed within a third of it.

**Cause.** `replica.apply` puts every committed entry in the write buffers. Full buffers hold back new entries, but not those that the log already has.

**Fix.** While the buffers are full, a replica that is still applying the log that it started with does not tell Raft what it has applied (`store/replay.go`). Raft then hands over nothing more until a flush has ended.
A disk with no room for a flush at first held nothing back, for fear that its node could then never serve the deletes that would make room. A second reading found that this left the bug in place for a disk that fills during the replay.
The fear was wrong: a flush needs 64 MiB, and under 128 MiB a node takes no entries and leads nothing in any case. So it now waits too.

Holding back the entries themselves lost: they would have to be kept in order with a snapshot's installation.

**Tests.** `TestAReplayKeepsToASmallerBudget`, `TestAReplayWithNoRoomForAFlushKeepsToItsBudgetAndEndsOnceThereIsRoom`.

**Cost.** A restart under a smaller budget waits for flushes.
