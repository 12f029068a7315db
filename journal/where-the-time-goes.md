# Where the time goes at full size
<!-- topic: Speed -->

**The questions.** [The third runs](third-runs-at-full-size.md) left two things untraced: why a declared loss refuses the survivors' calls, and why a healed datacenter refuses its own. Do the fixes end those, and what does an operation now cost beside 0.3.0?
One machine can carry neither that load nor that population.

**The answers.** On good machines the brief's faults broke no promise, and no call failed that could have been served. After a lost datacenter no survivor's call failed.
**The recovery times still miss by far,** since calls are held up for over a second. An operation costs 12% more CPU than in 0.3.0. On machines that lose a fifth of their time, calls are still refused.
No run lost a replicated write, or gave a wrong answer.

Each set had 35 virtual machines of 8 cores. Each of five sites had four nodes, and three machines with 200 hosts and a generator each. The load was 327,000 operations a second, in 80 shards.
Every figure is from one run. Stolen time **decides more than the build does,** so it stands beside each. We took the four sets, D to G, as they came. All traffic crosses a tunnel that runs on the same cores.
The last build here is `e921dee5`. [Two later fixes](bugs/overload-starves-the-copy.md#a-starved-home-with-many-elections) give a standby's backlog more room again, and have not run at this size.

## The peak, with 40 million actors

**The limit** for a local read is two bare round trips in a row: caller to node, and node to host. A write adds two more, for its Save and its commit. The trips were timed between the same machines during the run, and drawn at random.
The limit leaves out the disk and all computing. This is 60 s of `peak.json`, on `e921dee5` and set G. None of its 19.6 million operations failed, and its p99 overhead was 173 ms.

| | p50, ms | Limit | Times | p99, ms | Limit | Times |
|---|---|---|---|---|---|---|
| A read | 20 | 11 | 1.8 | 125 | 48 | **2.6** |
| A write | 44 | 24 | 1.9 | 206 | 74 | **2.8** |

A bare round trip took 5.0 ms at p50 and 32 at p99. An operation took 2.7 packets, and wrote 4,142 bytes.

| Stage of 87,440 sampled calls, ms | Typical read | Slowest 1% | Typical write | Slowest 1% |
|---|---|---|---|---|
| The generator's lateness, the client's queue and its earlier attempts | 1.0 | 8 | 1.1 | 7 |
| Client to node, and back | 6.6 | **92** | 6.6 | **80** |
| In the gateway | 0.0 | 3 | 0.0 | 1 |
| Node to host, and back | 7.4 | 40 | 7.2 | 37 |
| In the host: its turn and the handler | 0.9 | 7 | 0.9 | 6 |
| Waiting for other Saves | 0.1 | 32 | 0.3 | 14 |
| Its Save to the leader, and back | | | 7.4 | 40 |
| In the leader's inbox | | | 0.5 | 5 |
| The commit | | | 13.7 | 57 |
| Queues for sending | 4.0 | 20 | 6.7 | 31 |
| In all | 19.9 | 202 | 44.4 | 279 |

| By machine | Half | 90% | The last |
|---|---|---|---|
| The median call through a node, ms | 22 | 42 | 66 |
| Making the sleeping actors that the run leaves alone, s | 167 | 210 | 211 |
| Making the awake ones, s | 15 | 37 | 37 |
| The final sweep, s | 12 | 13 | 13 |
| Handing in the records, s | 6 | 18 | 25 |

One machine then checked the record, in 64 s.

| Cores during the peak | Computing | In the kernel, where sending is | Stolen | On disk | Idle |
|---|---|---|---|---|---|
| Nodes' machines | 29% | 27% | 5% | 1% | 38% |
| Hosts' and generators' | 21% | 21% | 10% | 0% | 48% |

**Why the last were last: slower machines.** One node and one machine of hosts in us-west each had 22 to 35% of the slowest calls, and 6% of all. Those calls spent most of their time on links, and next to none waiting for admission.

## Beside 0.3.0

These ran one after the other on set G, with 3 million actors, for 40 s, and with the same generator. Each build had its default number of shards.

| Build | Stolen, % | Failed | p99 overhead, ms | A write: p50, p99, ms | Times its limit | µs an operation | Bytes written | Packets |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 7 | 82,898 | 3,725 | 40, 370 | 2.0, 5.4 | 206 | 3,795 | 3.0 |
| `e921dee5` | 6 | 0 | 125 | 39, 136 | 1.9, 1.6 | **230** | **4,249** | 2.8 |

So the round's gain is in the tail and in staying up. The typical call is no quicker, and is dearer. In its warm-up 0.3.0 failed nothing, and its p99 was the lower one.

## The brief's faults

The cut's columns leave out the calls that had to fail. The first row is of [the third runs](third-runs-at-full-size.md#the-briefs-faults).

| Failed | Stolen, % | The peak | A slow node | A node killed | Hosts killed | In a cut of 90 s | After it | Violations of P5 |
|---|---|---|---|---|---|---|---|---|
| `b02ae4e9` | 16 | 0.31% | 0 | 0 | 0 | 1,226 | 17,919 | 11,028 |
| `f1c838e4`, on E, with 8 million actors | 20 | 0.27% | 92,252 | 77,175 | Not run | 81,043 | **0** | 53,823 |
| `e921dee5`, on G | 4 | 0 | 0 | 0 | 0 | 0 | **0** | **0** |

The second row has [background work that stands aside](bugs/returning-home-refuses-its-own.md), and its slow node was worse: frozen half of the time, and still so while the other was killed. Its violations were at two nodes outside the cut, which lost 33 and 49% of their time.
The third also has [the log's buffer](bugs/large-frames-keep-a-store-behind.md), and far better machines, so it does not show what that gains. After its heal the p99 overhead was 234 ms, and then 710, as two nodes' disks took 50 ms to sync.
Neither run lapsed a lease or failed a shard over. Leaders changed 448 times in the third's 320 s and its sweep.

## A lost datacenter

`region-loss.json` ran at the whole rate, with 10 million actors. The loss came at 40 s and the declaration at 100, and the run ended at 150. Each row adds to the one before.

| Build; machines | Stolen once declared, % | First answer, s | `recovery_s` | `declared_recovery_s` | Lost actors' calls that failed once declared, of 813,000 | Survivors' calls that failed: before it; after |
|---|---|---|---|---|---|---|
| Target | | 5 | 10 | 10 | | None |
| The best of the third runs | 2 | 3.5 | 68 | 13 | 6,594 | 0; 46,918 |
| [Turns for a lost home's actors](orphans-take-turns.md); D | 14 | 4.1 | 113 | 55 | 147,404 | 96,419; 122,136 |
| The newest first, and [the store's pace](load-and-leases.md); E | 11 | 3.8 | 111 | 55 | 18,129 | 72,294; 123,847 |
| **The log's buffer;** F | 18 | 4.1 | 108 | 52 | 2,390 | 42,358; 6,874 |
| `e921dee5`; G | 3 | 3.6 | **110** | **48** | 977 | **0; 0** |

**Three ways of pacing the heir, and then turns, had not ended the refusals. A buffer did.** Once a round of the store took 60 ms, it regrew its frame for every write, and so stayed behind. It showed in the profile of the one node that refused, as `growslice`. We had been reading the heir's share of those profiles, and not comparing that node with its neighbours.

**The two recovery figures end with the last period of 10 s in which one call in a thousand took over a second,** whatever the cause. In the last run none of the calls to actors that fail over failed after the loss, and most of their delay was over 6 s after it.
Nearly all calls to the others were prompt 14 s after the declaration, and none failed after 13. Two smaller bouts, at 19 and 45 s, set the figure. The rush also held up 46,000 of the survivors' 11 million calls for over a second, mostly in us-west.

## What stands in the way

- **Calls that are held up for a second in the rush after a declaration, and in later bouts.** Those are untraced. They set both recovery figures, even on good machines.
- **A node that loses half of its time refuses calls for some seconds, before its leaders have left.** A datacenter of four can do without one, and not without one and a half. Nothing sends a datacenter's work elsewhere.
- **Leaders move too often,** and [each move costs a second or two of computing](records-on-every-replica.md).
- **The median is hops.** A write crosses four round trips, and is within twice their time. Nearly half of the nodes' work is in the kernel, with the tunnel.
- **[The cost of an operation is flat,](twice-the-load.md)** and more shards add to it.
- [At 1.5 million operations a second](eight-datacenters.md), flushes were the limit.
