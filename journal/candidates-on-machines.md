# Candidates on fourteen machines
<!-- topic: Speed -->

**The question, written before the runs.** On one machine a packet is cheap, and changes that won there have [lost at full size](first-runs-at-full-size.md#the-same-machines-build-after-build).
Which of the changes to links, hosts and the store lower the packets, the CPU and the tail on real machines, each by itself? And which links carry the segments?
Two datacenters of the full layout are the least that has a standby and calls abroad.

**The answer.** The last build, which has them all, failed no call at up to 1.8 times the peak's load for a datacenter. The first failed 0.9% at the peak, and 8.8% at 1.8 times it.
But the machines changed more from run to run than most of the builds did, so **no row shows one change's gain in time by itself.** Counts and CPU are steadier.

Each datacenter had four nodes, and three machines with 200 hosts and a generator each, all of 8 cores. There were a million actors. The load was 131,000 operations a second for 20 s, and then 1.4 and 1.8 times that. Each build ran once, in this order.

| Build | Failed at 1, 1.4 and 1.8, % | A write at the peak: p50, p99, ms | Its limit | Nodes' time stolen, % | µs an operation |
|---|---|---|---|---|---|
| With spread standbys, which two datacenters cannot use | 0.9; 2.4; 8.8 | 54, 2,644 | 32, 344 | 9 | 185 |
| That, with [slots](coalescing.md) of 1 ms and [no standing queue](no-standing-queue.md) | 0; 8.1; 2.7 | 57, 1,654 | 34, 149 | 14 | 182 |
| The first, with [folding](keeping-writes-out-of-pebble.md) | 13; 16; 25 | 114, 8,077 | 70, 792 | 18 | 202 |
| The second, with slots of 4 ms | 0; 0; 0.16 | 70, 370 | 43, 183 | 12 | 175 |
| The first, with [idle sessions](idle-sessions.md) and [shares of hosts](shares-of-hosts.md) | 0; 0; 13 | 52, 171 | 28, 68 | 15 | 181 |
| The same with 64 shards, and not 16 | 2.7; 0; 2.0 | 57, 2,036 | 34, 154 | 18 | 188 |
| With 16, no standing queue, and the placement below | 0.2; 1.6; 12 | 115, 941 | 71, 263 | 19 | 191 |
| **That, with the slots that were kept** | **0; 0; 0** | 62, 261 | 31, 122 | 15 | 179 |

In the last run an operation took 2.4 packets at the peak, and 1.5 at 1.8 times it. [The earlier count](coalescing.md) had included the tunnel's.

## Stolen cores go from machine to machine

Every node's machine lost 6 to 16% of its time over the first three runs, but in bouts of 20 to 70 s, in which it lost up to two thirds. [Placement](placing-leaders.md) had been designed for a machine that stays bad.
In each of the first six runs, a datacenter had a node that led one shard or none for most of the time. Where we looked, that node was well again: one was 80% idle with 6% stolen.
Its neighbour, with 24% stolen, led six, and all of the slowest 1% of calls waited 1.3 s to get into it.

- **The memory of trouble held the node out,** for up to a minute after a few relapses. It now does so only while the others can spare it. If one is full, or with this node over a quarter would be out, its capacity comes back with a half-life of 2 s.
- **An emptied node's stolen time was set against its little work.** A virtual core's waking counts as stolen, so 6% beside 13% of work looked as bad as 24% beside 57%. It is now set against all the time that is left.

Both were changed at once. In the next run the one empty node had 59% stolen, and the other datacenter stayed at 3, 4, 5, 4. In the last, a node with 21% stolen still led nothing for 40 s, and we did not find out why.

**The hosts' machines lose as much, and nothing moves their actors.** In the worst run five of the six lost 33 to 59%. A host counts as slow only beside the median of its kind.
