# The first redesigns at full size
<!-- topic: Speed -->

[Later runs](second-runs-at-full-size.md) have replaced these figures.

**The questions, written before the run.** With leaders placed by cost over speed, links that drain, a budget for background work and the copy's two streams, do 35 uneven machines carry the whole peak?
How far is a call from the limit, and in which stage? Does the heal of a 90 s cut still fail calls? How long does a lost datacenter take? One machine cannot say: it carries a third of the load, and its hops cost microseconds.

**The answers.** The median call takes 1.7 to 1.9 times the limit. The slowest 1% take 2.7 times in the best run, and 9 to 12 in the worst, where they wait in the gateways of one datacenter's two busiest nodes.
The heal no longer collapses, but a lost datacenter is not recovered within a minute of its declaration. There is little room to spare, though two fifths of the cores are idle.

Every figure is from one run, on the same 35 virtual machines of 8 cores. Each of five sites had four nodes, and three machines with 200 hosts and a generator each. The load was 327,000 operations a second.

## The peak, with 40 million actors

This is `brief.json` on `4e8d996f`, whose placement of leaders was faulty and [has been mended](#the-same-machines-build-after-build). The mended build has not run it.

**The limit** for a local read is two bare round trips in a row: caller to node, and node to host. A write adds two more, for its Save and its commit. The trips were timed between the same machines during the run, and drawn at random.
One took 5.8 ms at p50 and 52 at p99. The limit leaves out the disk and all computing.

| Local calls that were answered, ms | p50 | Limit | Times | p99 | Limit | Times |
|---|---|---|---|---|---|---|
| Read | 21.5 | 13.0 | 1.7 | 915 | 77 | 11.9 |
| Write | 49.6 | 28.8 | 1.7 | 1,123 | 121 | 9.3 |

2.55% of all operations were refused: 12.7% of those from us-west, and 0.01% elsewhere.

| Stage of 85,172 sampled calls, ms | Typical read | Slowest 1% | Typical write | Slowest 1% |
|---|---|---|---|---|
| The generator's lateness, the client's queue and its earlier attempts | 0.5 | 22 | 0.5 | 0.7 |
| Client to node, and back | 8.1 | 301 | 8.3 | 241 |
| In the gateway | 0.1 | **1,036** | 0.1 | **1,192** |
| Node to host, and back | 8.9 | 30 | 8.7 | 20 |
| In the host: its turn and the handler | 0.9 | 6 | 1.0 | 2 |
| Waiting for other Saves | 0.1 | 47 | 0.4 | 24 |
| Its Save to the leader, and back | | | 8.9 | 22 |
| In the leader's inbox | | | 1.0 | 142 |
| The commit | | | 15.8 | 69 |
| Queues for sending | 3.0 | 5 | 5.1 | 9 |
| In all | 21.6 | 1,448 | 49.6 | 1,721 |

| By machine | Half | 90% | The last |
|---|---|---|---|
| The median call through a node, ms | 30 | 90 | 204 |
| Making the cold actors, s | 213 | 239 | 239 |
| The final sweep, s | 22 | 30 | 30 |
| Handing in the records, s | 6 | 18 | 19 |

Setup took 332 s in all, and the check of 108 million operations 75 s, on one machine.

| Cores during the peak | Computing | In the kernel, where sending is | Stolen | On disk | Idle |
|---|---|---|---|---|---|
| Nodes' machines | 27% | 27% | 7% | 1% | 39% |
| Hosts' and generators' | 21% | 21% | 9% | 0% | 49% |

An operation cost 9.3 TCP segments, [most of them a tunnel's](coalescing.md), and 3,888 bytes written, and over the whole run 263 µs of CPU.

**Why the last were last: more work.** Two nodes of us-west had 16 or 17% of the calls, and 79 to 89% of the slowest. That datacenter is the standby of two homes, so its nodes wrote 90 MB/s, beside 60 and 31 elsewhere.
Its leaders also went from 7, 1, 7, 1 to 8, 0, 8, 0 and 11, 0, 5, 0, because placement took nodes that were only late for weak ones.

## Through the faults

| Phase of that run | Storms | A slow node | A node killed | Hosts killed | A cut of 90 s | Healing | Healed |
|---|---|---|---|---|---|---|---|
| Failed, % | 7.1 | 1.6 | 7.3 | 9.3 | 9.3 | 1.7 | 3.6 |

On other and slower machines, 0.3.0 had failed 5.2% of the peak, and 17 to 25% after the heal. No acknowledged write was lost, no answer was wrong, and the sweep had no failure.
P5 was violated 548,152 times, by calls that were refused during the cut.

## The same machines, build after build

These runs had 4 million actors. After 40 s of the peak, one node in each of four datacenters was frozen for half of the time.

| Build, in the order run | Failed at the peak, % | In the first 10 s of slowness | In the next 40 | A write at the peak: p50, p99 | Its limit | µs an operation |
|---|---|---|---|---|---|---|
| 0.3.0 | 0 | 7.4 | 0.8 | 48, 475 | 26, 119 | 219 |
| `4e8d996f`: leaders placed by speed | 3.8 | 6.8 | 2.7 | 47, 1,187 | 26, 88 | 249 |
| With a bound on what a node is given | 0.08 | 5.3 | 6.2 | 50, 450 | 30, 102 | 247 |
| With leaders moved only from a node that calls itself slow | 1.7 | 1.8 | 3.4 | 48, 582 | 30, 155 | 240 |
| **Kept:** the last [rules for placement](placing-leaders.md), and [turns of 4 ms with output after 10](links-that-drain.md) | 0 | 2.0 | 0.5 | 52, 270 | 27, 100 | 232 |

In the last run a read took 23 and 175 ms, beside a limit of 12 and 65. The machines change from minute to minute, and the best of four tries was kept, so it may flatter.

**The wrong turn.** Placement won on one machine, where cores are what a node lacks. On virtual machines the wait in the kernel's queue is mostly an idle core waking, and it grows as a node has *less* to do.
So a node that lost a shard looked slower, and lost the next. The loop's short turns and early flushes also passed on one machine, where a packet is cheap.

## A lost datacenter

The kept build ran `region-loss.json` at the whole rate, shortened, with 10 million actors of which 2 million were awake. us-east had 28% of them, and was declared lost 60 s after it died. 0.3.0 did not run this as a control.

| | Target | Measured |
|---|---|---|
| The first answer of an actor that fails over | 5 s | 4.0 s |
| 99.9% of their calls prompt | 5 s | **110 s,** which is never. 1,314 of 580,363 were refused |
| The same for all other actors, from the declaration | 10 s | **59 s,** also the run's end. 288,423 of 817,973 failed |
| Calls refused as `overloaded`: before the declaration; after | none | 171; 63,142 |
| Replicated writes lost; local ones | none | None; 241 |
| Violations | none | None, but **21,686 of the sweep's 2.2 million reads failed, so P2 and P6 are unverified for those keys** |

The sweep began 80 s after the declaration. The nodes' logs then have `unavailable` and timeouts, and shards that lost their leaders. That fits a recovery that had not ended, but the keys were not read again, so loss is not ruled out.
Each of the lost home's actors still needs its own round of consensus. [The takeover](takeover.md) would replace those with one.

## What stands in the way

- **Packets, not cores.** Nodes refused calls at 110,000 to 140,000 segments a second, with cores idle, and half of their busy time is the kernel's. Fewer and larger frames are the next gain.
- **Standbys are not spread.** us-west failed most in each of the five runs with slow nodes.
- **A full gateway queues for a second before it refuses.** That is nearly all of the slowest calls' time.
- **The median is hops.** A write crosses four round trips, and is within twice their time. Only fewer hops can halve it.
- **CPU for an operation is 6% above 0.3.0's,** and four times the target. Leaders still move at an even peak.
