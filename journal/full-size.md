# Tidewell's whole peak
<!-- topic: Speed -->

Berth has carried all of it three times: 40 million actors, 3,000 hosts and 327,500 operations a second, with no failure and no violation.
It has missed the target for waiting each time, and met the one for CPU only [in the third](#the-third-attempt). **Every figure here is from one run**, which is all there was time for.

| `peak.json` | The number, ms | Awake call, p50 and p99 | Create, p50 | µs an operation | Bare echo, p50 and p99 |
|---|---|---|---|---|---|
| Must | 25 | | | 150 | |
| First attempt, dbce2c6 | 74 | 10.6, 52 | 28 | 204: nodes 143, hosts 61 | 2 to 4, 8 to 14 |
| Second attempt, fa68d24 | 110 | 18.3, 65 | 49 | 162: nodes 109, hosts 52 | 4.0, 15.7 |
| Third attempt, b3d11ff: 90 timed seconds, not 180 | **31** | 7.3, 19 | 18 | **101**: nodes 71, hosts 30 | 1.5, 4.4 |

Each attempt had other machines, so **these rows do not compare builds**. The second set was the worst: [on it, the old build took 162 ms](#old-and-new).
The third was by far the best, and no older build ran on it. The sections before [the third attempt](#the-third-attempt) tell of the first two.

## What ran

On 35 virtual machines of 8 cores (AMD EPYC) and 32 GiB, whose traffic passes through tunnels that use their cores. Five sites had the design's round trips.
A site had four nodes (16 shards, `cache_mb` 1024), and three machines that each ran `berth host --count 200` and a generator, with TLS and fsync on:

    berth bench FILE --cluster cluster.json --run NAME --start-at TIME --origins DC --share N/3 --concurrency 4096 --part DIR
    berth bench merge DIR... --skew 30ms --json OUT

The machines were not equally fast. In the second attempt we replaced the nine that had lost most time to their neighbours, but the loss moved about:
in a sample during the peak, nine of the 35 still lost 15 to 23%. A bare UDP echo ran between the machines of each site throughout.

The reports are `machines-*.json`, in [results](results) and [results/manual](results/manual). Those with no commit in their name are the second attempt's, all on fa68d24.
Its other workloads had the full rates and 2 million awake, but **3 million actors of their own, not 40**. They ran one after another on the cluster that still held the peak's 40 million.
The first attempt's had 4 million on a new cluster, and an uncommitted build from just before dbce2c6. Faults came from outside, and the checker was told of the cut with a second's margin on both sides.

## Against the targets

| | Must | First attempt | Second | |
|---|---|---|---|---|
| Peak: failures | none | none | none in 65.5 million | met |
| Peak: the number | 25 ms | 74 | 110 | **missed** |
| Peak: CPU per operation | 150 µs | 204 | 162 | **missed** |
| Cut off: duplicates | none | none | none | met |
| Cut off: local calls | keep the number | p99 47 ms in eu-west | 631 ms, and **15,003 refused, which breaks P5** | **missed** |
| Cut off: failures 3 s after the heal | none, as an aim | a few, one after 27 s | 985 in the fourth second, none later | **missed** |
| Failover: failures | none | one | none in 68.8 million; 20 reads of the sweep | **missed** in the sweep |
| Failover: slowest call, lost node | 1.5 s | 1.54 killed, 2.5 frozen | 1.09 for one killed, 3.6 for two, 2.3 frozen | **missed** |
| Failover: slowest call, lost host | 4.5 s | 3.0 to 3.2 | 3.0 to 3.4 | met |
| Creates: rate | 25,000/s | held | held for 120 s, no failure | met |
| Creates: p50 over the floor | 8 ms | 37 | 64 | **missed** |
| A node's memory at full size | 4 GiB | 1.4 | 2.5 | met |
| Disk for a binding, per replica | 100 B | 42 | 46 | met |

A node held 30 million bindings in 1.38 GB of tables, which is the 46 bytes. Its folder grew from 3.2 to 4.7 GiB in the peak's last two minutes, and its compaction debt from 2.3 to 3.0 GiB: neither had levelled.
In the failover run, with 49 million bindings and earlier runs' actors still falling asleep, a node reached 4.1 GiB.
Hosts had 8.6 KB resident for each awake actor, with its state and the collector's headroom, so this says nothing of [the 2 KB beyond the state](host-round-trips.md).

## Why 25 ms is out of reach here

The number is set by creates and cold calls. A create is a trip from the client and three commits, and a cold write is two trips and two commits.
Each commit is a trip too. So four trips are the least, and a bare echo took 4 ms at p50 and 16 at p99.

No machine ran out of cores at the peak, and a log's sync took 0.5 ms. The nearest thing to a limit was the tunnel: one thread, 55 to 82% busy, under 8.6 TCP segments for each operation.
But Berth adds to it: a commit took 8.7 ms on average, which is two echoes and not one.

| Share of a node's profile at the peak | | Of a host's | |
|---|---|---|---|
| Sockets' system calls | 15% | Handlers, with their state and replies | 21% |
| Reading bindings that are not cached from Pebble | 12% | Sockets' system calls | 17% |
| Flushes and compactions | 11% | Taking in requests | 16% |
| Allocation | 7% | The scheduler | 8% |
| Writing the log | 5% | Reading TLS | 6% |

## The attacks

**More and smaller machines lost.** Six nodes and six workers a site, of 4 cores each, with 3 million actors: the number was 136 ms, at 165 µs.
The tunnel we sampled was still 66% busy, the machine two thirds, and the echo no better (3.9 and 14.4 ms).
There a beat of 500 µs, 250 µs or none gave 115 to 124 ms, against 136 and 138 for 1 ms and 150 and 162 for 2 ms. One batch in flight gave 139 and 164.

**Settings, changed every 10 s within one run**, on the 8-core machines with 3 million actors. Two of the fifteen generators missed the start, so this is 87% of the load,
and CPU is for each operation of the full rate. We forced the merge, and the checker then rightly reported actors that nobody in the record had created. It is a timing and not a check.

| Congestion control; batches in flight; beat | Create, p50 | Create, p99 | Nodes' µs | Commit, ms |
|---|---|---|---|---|
| BBR; 2; 1 ms | 32, 31, 30, 32 | 72, 72, 72, 117 | 86, 86, 87, 83 | 6.0 |
| **CUBIC; 2; 1 ms** | 30, 29, 32 | 62, 62, 62 | 84, 87, 95 | 5.9 |
| CUBIC; 4; 1 ms | 26, 27 | 60, 60 | 90, 93 | 5.9 |
| The same, and hosts' sockets delay their acknowledgements | 26, 26 | 61, 59 | 90, 95 | 6.0 |
| CUBIC; 8; 1 ms | 26 | 53 | 94 | 6.1 |
| CUBIC; 4; 2 ms | 34 | 66 | 80 | 7.6 |
| CUBIC; 4; 500 µs | 24 | 62 | 94 | 5.2 |

- `ss -ti` showed that these kernels default to BBR, which cuts a connection's window to four packets every ten seconds. Ours have one under way for each millisecond of distance.
  We did not catch it in the act, but CUBIC took 10 ms off the p99 each time, and **Berth's sockets now ask for it** (`net/transport/congestion_linux.go`). The echo was bad too during the 117.
  A link that loses packets would favour BBR for large copies, and we had none to try.
- More batches in flight, or a shorter beat, each buy 2 to 4 ms of a create for about 4 µs. Neither comes near 25 ms, and CPU is the target within reach, so they stay as they were.
- Two fifths of a node's segments to hosts were bare acknowledgements. Clearing `TCP_QUICKACK` after each write saved 3% of all segments and no time. It was left out.

**One shard for each node collapsed.** It was the cheapest, at about 100 µs with two thirds of the generators running, and commits took 5 ms.
But in one site a node on a slow machine fell behind during setup and never caught up, and over 300,000 operations failed in 40 s. Five generators missed the start, so the run could not be checked.
That node had 60% of its cores idle, yet heard of 5 commits in ten seconds, and lost links that it was too late in reading. Another node took the shard over, and twice gave it back.

We have no profile of it, so the cause is read from the code. A leader takes its whole inbox, up to 32,768 frames, in one turn on one thread, and hears of commits and sets its timers only between turns.
Gateways ask again each second, and an `Ask` ages only from when it is taken up. Once a turn lasts over a second, the inbox is mostly repeats.
A turn is now 256 frames at most, and an `Ask` that its gateway is about to repeat is dropped. **That has not been tried on such a node.**
With 16 shards, two nodes that lost 30 to 50% of their time were overloaded by setup too, but refused work as they should, and recovered.

## A new leader stood still for 20 s

The failover run's sweep lost 20 reads, all from one datacenter, over 19 s in which one shard did not answer. The next run's setup had already begun, and it stalled in three sites.
No link or leader was lost and no sync was slow. But four nodes had commits of over 2 s, and they were the four that had been killed or frozen.

A new leader rebuilds [its filter of keys](create-cost.md) by scanning 128 more at each miss. Since [writes are buffered](state-engine.md), each scan first sorts the buffer.
With 3 million keys in a shard and a burst of creates, that makes over 20,000 sorts on the leader's thread.
Now ever more misses share a scan, up to 128. We restarted five full nodes, one in each site, and then created 700,000 actors:

| | Before, three nodes | After, two nodes |
|---|---|---|
| CPU in scans, of 20 s profiled | 63, 73, 71 s | 7, 7 s |
| Commits over 1 s | 8, 6, 8 | 0, 0, and none over 0.25 |
| Time to seed their sites' actors | over 20 s | 4 to 5 s |

The failover run was not repeated then. Its 3.6 s came when two nodes were killed, though their shards had leaders within 0.3 s. Nearly all the slowest calls were from or to eu-west, which had a slow machine. We do not know how much of it was this.

## The cut broke a promise

eu-west's own callers were refused 15,003 times as `overloaded`, which the checker counts as 11,390 violations of P5. No answer was wrong.
Of all that site's refusals, 96% went to one of its three generators, mostly late in the cut and at the heal, and those that the checker quotes took 3 µs: the Go client refused them itself.

During a cut each client there holds 35,000 calls that cannot succeed, and retries them for ten seconds. The generators ran up to 0.9 s late.
It seems that the client took its own stalls for a queue at the node. fcd1493 mends that, but is not in this build, so the cut had to be [run again](#the-third-attempt).
The throttle also counted all those calls against its limit. It now counts only what the node may not have read: those sent after the last that it answered.
With both, a quarter of the load on one machine kept P5, with 3 refusals ([cutoff.json](results/cutoff.json)). Its generator ran 1.7 s late during the cut, so retrying doomed calls still costs a client too much.

## Old and new

Last of all, dbce2c6 ran on the second attempt's machines, with 3 million actors and 30 timed seconds (`machines-short-dbce2c6.json`).
It gave 162 ms and 204 µs, where such a run had given 69 and 178 on the first set. Its awake calls took 17.8 ms at p50 and its creates 47, the same as the new build's with 40 million actors.
The echo took 4.6 and 18 ms, a little more than at the peak. So the new build has a shorter tail and is cheaper, and its median is no better.

## What the first attempt taught

Shorter runs of dbce2c6, with 3 million actors and 45 timed seconds, changed one thing at a time:

| | The number | Awake call, p50 and p99 | Create, p50 | µs per operation |
|---|---|---|---|---|
| As it was | 69 | 9.6, 41 | 25 | 178 |
| 30 hosts, not 3,000 | 59 | 6.2, 27 | 19 | 151 |
| 4 shards, not 16 | 91 | 8.0, 59 | 24 | 158 |
| Scale 0.05, still 3,000 hosts | 27 | 3.9, 12 | 8.6 | 996 |

- Even at a twentieth of the load these machines did not show 25 ms. The echo stalled for up to 0.95 s, in the very seconds of the worst spikes, and most often in the run with 4 shards.
- A local write took 9 ms more than a read, which led to [replies that ride with Saves](host-round-trips.md).
- CPU went on many small messages: system calls were a quarter of a node's profile, and nothing else over 8%. That led to [the event loop](event-loop.md). The population added 15%.
- Every failure outside the cut was `stale_actor`, on a call whose answer was lost while its actor was destroyed. That led to [inquests](retries-and-the-next-actor.md).
- A returning node made its peers step down, and local calls took 600 ms after a heal. [The journal of failover](failover.md) has both.
- A create cost about 600 µs over its 15 replicas: see [what a create costs](create-cost.md).

## The third attempt

b3d11ff has the cures above, and [those for a cut](cut.md). The layout and commands were as before, now with tokens and HTTPS too. The reports are `machines-*-b3d11ff.json`.
Three runs were made, each once and on a new cluster, after a rehearsal on loopback:

- `cutoff.json` and `failover.json`, at full rates with 2 million awake and 3,000 hosts, but **3 million actors, not 40**. No node was away for long enough to be rebuilt.
  Probes saw the cut begin at 40.3 s and end at 130.4 to 130.6. The checker was told 39 to 131, as before.
- `peak.json` with all 40 million, but **90 timed seconds**. It began two minutes after setup had ended. We first replaced one machine in us-east, which had lost much time to its neighbours.

| | Must | Third attempt | |
|---|---|---|---|
| Every run: promises | all held | all held, over 61, 71 and 38 million operations | met |
| Peak: failures | none | none | met |
| Peak: the number | 25 ms | 31, set by creates; cold calls 24.8, awake calls 19.2 | **missed** |
| Peak: CPU per operation | 150 µs | 101 | met |
| Cut off: duplicates | none | none | met |
| Cut off: local calls | keep the number | p99 17.9 ms in eu-west, and 17.6 before the cut; none refused | met there; see below |
| Cut off: failures 3 s after the heal | none, as an aim | the last came after 2.5 to 2.7 s, to a call that was sent before it | met |
| Failover: failures | none | none, nor in the sweep | met |
| Failover: slowest call, lost node | 1.5 s | 0.71 for one killed, 0.79 for two, 1.31 frozen | met |
| Failover: slowest call, lost host | 4.5 s | 3.07 killed, 3.33 for thirty, 4.04 frozen | met |
| A node's memory at full size | 4 GiB | 2.1 | met |

| Run | Bare echo: p50, p99 and longest, ms | Time lost to neighbours: median machine; worst two | Commit, ms | µs an operation |
|---|---|---|---|---|
| Cut off | 1.6, 7.9, 1,499 | 0.2%; 21%, 5% | 4.1 | 103 |
| Failover | 1.5, 7.0, 997 | 0.1%; 15%, 2% | 4.0 | 97 |
| Peak | 1.5, 4.4, 1,147 | 0.1%; 2%, 1% | 3.9 | 101 |

**One slow machine in 35 seems to set the number.** In the 20 s before the cut it was 52 ms, with a node in us-east that lost 18% of its time. With that machine gone it was 31, at thirteen times the population.
That site's local calls had a p99 of 40 ms before the cut and 44 in it. The other sites' went from 18, 21 and 15 to 18, 26 and 20.

**The cut** failed 1.6 million operations, every one excused and none as `overloaded`. No generator was over 41 ms late, where they had been 0.9 s. Nodes refused about 1,000 attempts at the heal, and clients tried them again.
In the ten seconds after it eu-west's local calls had a p99 of 24 ms, and its creates waited for up to 2.5 s.

**A frozen node** had successors after 0.7 to 0.8 s, and a restarted one was ready in 6 or 7 s. When a host froze, one call took 4.04 s and the next slowest 3.2.
Its actor answered other calls only from 3.8 s on, so it woke late. We do not know why.

**Calls of about a second came with no fault too.** Most fell where the bare echo stalled for as long, such as the 1.35 s at 198 s of the failover run, which the report lists under the nodes' return.
One, at 83 s of the peak, was between two sites, where no echo ran.

What is left of the number is still trips. A create's 18 ms is twelve bare echoes, and a commit's 3.9 ms is over two, of which the sync is 0.2.
Machines were two thirds idle, and the tunnel's thread 49 to 80% busy. Sockets' system calls were 17% of a node's profile, reading Pebble 7 to 9%, and checking tokens under 1%.

The logs showed one bug: [a warning that was always on](state-engine.md#a-warning-that-was-always-on), and behind it a stop that could hang. It was mended after these runs.

## Next

1. Let a node that cannot keep up stay a follower. Then try two shards for each node.
2. Machines with a real network and no neighbours. Here the noise is larger than most of what we change.
3. Trace a commit, to see where its second round trip goes.
4. One connection for all the hosts of a process, which should save about what 30 hosts did. It gives up the rule that each host has its own.
5. Run the cut and the failover with all 40 million actors, and an old build beside the new on the same machines.
6. Let generators agree on time 0 when all are ready. A fixed `--start-at` spoiled three runs.
