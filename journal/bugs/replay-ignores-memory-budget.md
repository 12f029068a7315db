# A node that has crashed replays its log whatever its budget is

**Open.**

**How it showed.** In [a test of the larger write buffers](../cheaper-commits.md#an-attempt-to-break-it), a node with 2 GiB of log was restarted with a budget of 1 GiB, and took 1.8.
An outside test of size and time killed nodes under 80 MB of writes a second, and restarted them with the same budget. Those stayed within a third of it.

**Cause.** `replica.apply` puts every committed entry in the write buffers. Full buffers hold back new entries, but not those that the log already has.

**Why it is open.** No fix has been tried. A replica could hold back Raft's entries to apply while the buffers are full. Those would have to stay in order with a snapshot's installation, and must not wait for a flush that a full disk forbids.

**Test.** `TestAReplayKeepsToASmallerBudget`, which is expected to fail.
