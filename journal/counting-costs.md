# Ceilings on what an operation costs
<!-- topic: Speed -->

## The problem

Between two releases a failover became three times as slow, and no test showed it. A timed test cannot: runs of one build differ by a third, and a busy machine would fail it by chance.

## The options

| | For | Against |
|---|---|---|
| Real processes' metrics | They count everything | Packets and syncs depend on how much is batched, and so on the machine's speed and load. |
| Microbenchmarks of each package, with `AllocsPerRun` | Exact. Some exist, and stay. | None sees an extra message or commit, which is how a protocol gets slower. |
| **The simulator with the real store, and no faults** | The real leaders, gateways, hosts, Raft and log, on a clock that no machine changes | Its drivers are stand-ins. |

Only the last was built. It has five datacenters of three nodes, two shards, syncs of up to 1 ms, and the standby on. What the idle cluster spent just before is subtracted.
Frames that one event sends to one peer count as one packet.

| For each, in all datacenters | Packets | Bytes sent | Commits | Bytes in them | Syncs | Allocations |
|---|---|---|---|---|---|---|
| A read | 4.0 | 351 | 0 | 0 | 0 | 15 |
| A write, at 200 a second | 10.1 | 1,619 | 1.02 | 310 | 3.1 | 130 |
| A write, at 10,000 a second | 6.7 | 1,196 | 0.45 | 188 | 0.50 | 72 |
| A create | 40.1 | 5,448 | 6.25 | 1,228 | 18.6 | 560 |
| An actor that is recovered after a declared loss, and read | 76.1 | 14,243 | 12.3 | 2,513 | 26.2 | 1,764 |

A read's four packets are its four hops. A lone write's ten are six hops, and an append and its answer for each of two followers.

## What went wrong

- **Allocations.** The process's total is mostly the simulator's own checks. So the test profiles every allocation, and counts one only if the last function that the simulator called is one that a real driver calls.
  The first version had not ended after 96 s of CPU, since the checks read every key at every commit, and each of their allocations was recorded. Turning those checks off broke others that rely on them. Now the profile pauses for them, and all take 26 s.
- **A read seemed to take 0.13 commits.** The first guess was that hosts were tidying the receipts of the setup, and waiting 45 s changed nothing. The trace showed that one in eight of the simulator's calls has an idempotency key of its caller's, under which even a read saves.
- **One seed is exact, but any change to Berth gives it another course.** Over four seeds, the costs of calls and creates differed by up to 9%, so their ceilings are a tenth over. A recovery's packets ran from 45 to 55, and its syncs from 14.5 to 20.1, even with the same delays between datacenters.
  The cause was not traced. Its ceilings are 40% over, so they catch only a large slip.
  With the same seed they were 55 packets and 8.7 commits before a series of changes to recovery and to the standby, then 63 and 9.9, and then the table's. The bytes barely moved, so it is the batching that differs.
  Whether that is a real loss or only another course is not known.
- **Commits for a write doubled after an unrelated merge,** from 0.46 to 0.93. The test took its number of shards from a constant of the simulator, which had gone from 2 to 12. It shows that the counts see a loss of batching, and what more shards cost.

## What it cannot see

The loop, connections, TLS and the SDKs' drivers are not in the simulator, and Pebble's own goroutines are not counted. Neither is time: a recovery that does the same work after a longer wait passes.
