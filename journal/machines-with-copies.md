# The standby, failover and growth on separate machines
<!-- topic: Speed -->

One 32-core machine carries [0.35 of the peak](when-cores-are-short.md), and a process that is killed there keeps its unsynced writes. So it leaves these questions, which were written down before any machine was started.

1. At Tidewell's full size, with copying on, is the p99 overhead under 25 ms? It was [47 ms and more](full-size.md) before there was a standby.
2. Is the recovery time of `region-loss.json` under 10 s at that size? One machine showed 5.2 s at a quarter of the load and a fortieth of the actors.
3. At the 1.5 million operations a second of `nine.json`, does the CPU for an operation stay within 25% of Tidewell's? What breaks first?
4. Does a real loss of power lose anything, with the faster write path and the standby copies?

The first two need the 35 machines of eight cores that [carried the peak before](full-size.md#what-ran): fewer were limited by their network. The third needs about four times as many, for a few minutes. The fourth needs only small ones.

## The machines

They were virtual, on shared hosts, and their traffic passed through tunnels that used their own cores. Sites had the workloads' round trips. In the first four runs, each machine timed a bare TCP echo of 64 bytes to a neighbour in its site throughout.
**Each figure below is from one run.** The echo and the steal are those of the median machine during the load, with the worst in brackets.

| Run | Machines | Nodes; shards; hosts | Echo p50, ms | Echo p99, ms | Cores stolen from each |
|---|---|---|---|---|---|
| The peak | 35 of 8 cores | 20; 16; 3,000 | 3.6 (12) | 13 (50) | 0.5 (2.8) |
| The first loss | 35 of 8 cores | 20; 16; 3,000 | 3.2 (16) | 12 (67) | 0.4 (4.3) |
| The second loss | 35 of 8 cores | 20; 16; 3,000 | 8.2 (16) | 24 (69) | 1.3 (3.2) |
| Eight datacenters | 144 of 6 cores | 96; 120; 4,800 | 6.0 (29) | 22 (111) | 0.4 (3.7) |

A local read crosses such a link four times, and a write eight. So these machines could not have shown a p99 overhead of 25 ms, whatever Berth did.

## 1. The peak: carried, but 214 ms

`peak.json` ran unchanged at `dbc45f62`, with 40 million actors and the standby on.

| | |
|---|---|
| Operations a second | 327,496 for 180 s. None failed then, and three were refused in the warm-up |
| Violations | none in 68 million operations |
| p99 overhead | **214 ms, which misses 25.** By origin it was 392, 101, 108, 288 and 85 |
| A local read, a local write and a create, p50 | 13, 29 and 34 ms |
| CPU for an operation | 164 µs: 115 in nodes and 49 in hosts. Without a standby it [was 117](past-performance.md#latency-on-separate-machines), on other machines |
| The standby's lag, p99 | 0.3 s |
| The largest node | 6.0 GiB, of a budget of 24 |

The worst origin had the two machines with most steal. But the best still had 85 ms, and a read's median was twice that of its two bare round trips. We did not run the release beside it, so **we cannot say how much of the rise from 47 ms is Berth's.**
System calls were 26% of a node's profile. Compaction debt rose all the time, to 13 GB on one node, which we took for a leak. A replay of one node's share then [showed](compaction-debt.md) a sawtooth with a period of three to four minutes, longer than the run.

## 2. A lost datacenter: first answers in 3.9 s, and then too much at once

`region-loss.json` ran unchanged, on `812aeadd` with `f1e71be0`. us-east had 28% of the load and 8 million actors, of which 100,000 were awake and were to fail over.

| | Target | The first run |
|---|---|---|
| The first answer from another home | 5 s | 3.9 s |
| 99.9% of those actors' calls prompt | 10 s | **71.9 s.** 4,534 of 579,585 were refused |
| Acknowledged writes lost | no replicated one | none of those, and 137 local ones |
| Survivors' calls that failed | none | **56,845** while failing over, none in the next 50 s, and **102,246** just after the declaration |
| Survivors' p99 overhead, before and between those | twice | 175 and 230 ms |
| Violations | none | **630:** see below |

All of those failures were refusals for overload. The first wave came mostly through one node whose machine had lost half of its cores. The second came through three healthy nodes of the standby, 7 to 14 s after the declaration,
most likely because every caller who had been retrying for a minute had its actor adopted at once. One machine had never shown that, since it had a fortieth of the actors.

**The violations were of one kind,** in the six that the report printed. An actor of the kind that fails over had been left in eu-west by setup, and answered from elsewhere, with the same ID and the right count, in the first generation after a change of home.
So a shard had failed over during setup, which the checker knew nothing of. That is an inference: no node logged a failover, which was a fault in itself. One of eu-west's nodes did time out requests for over 10 s, amid a flood of creates.

That left a fifth question for the same 35 machines: do paced adoptions spare the survivors at this size, and do the violations go once setup moves such actors back?

**The second run, of `bb93cff1`, did not answer it.**

- Its machines had three times the steal, and could not carry the load even before the loss: the survivors' generators saw 250,000 operations fail in the first 25 s.
- We did not wait long enough, and the machines were shut down while the record was still being checked. So there is no report, and no verdict on its promises. The generators' and nodes' logs were fetched.
- Those confirm the inference above. Three shards of us-east failed over during setup, which the nodes now logged, and setup moved 742 actors back.
- All 16 shards failed over within 4 s of the loss, by the logs of all four survivors.
- After the declaration about 44,000 operations failed each second until the end, most of them refused for shards that were behind with their writes. In the first run the failures had ended after 16 s.
  `declare-lost` itself timed out once. We cannot tell whether the machines or the pacing made that difference. [One machine later showed](recovering-with-no-room.md) the same refusals.

So **recovery within 10 s has not been shown at full size, and survivors that are near their capacity refuse calls during one.**

## 3. Eight datacenters: the benchmark broke first

The machines allowed only eight sites. So `nine.json` had its whole 1.5 million operations a second spread over eight datacenters, with all 12 million awake actors, but 20 million in all and 30 timed seconds. The build had `72ddafc7` and `7a6e8cd5`.

| | |
|---|---|
| Starting 96 nodes and 4,800 hosts | they served within 25 s |
| Operations a second that succeeded | 1.41 million. Between 1.25 and 1.39 million were answered in each second, and the rest after the end |
| CPU for an operation | **193 µs, or 18% more** than the peak's 164: 144 in nodes and 49 in hosts. Its states are over twice as large, and it writes more |
| Failures | **2.85 million of 45 million:** 2.50 million timeouts and 357,500 refusals |
| The standby's lag, p99 | 0.6 s |
| Violations | **968** in 76 million operations. The three that were printed were of the same kind as above. No write was lost |

So the CPU time is within the 25%, but in a run that was not healthy, and its latencies mean nothing. Three things broke, in this order:

1. **The generators.** Each drew the whole schedule on one thread while it sent, and kept its own forty-eighth. A thread draws 1.8 million operations a second at best, so on slower machines they ran up to 10 s late, and their operations timed out before they were sent.
   They now keep their share from the rehearsal. That was not run again at this size.
2. **Single slow nodes.** Most refusals came from a few nodes whose shards were behind with their writes. With 96 shared disks, some are always slow.
3. **Two of a shard's three disks.** In setup, ten shards of one node in eu-west committed nothing for 17 s, while one of their followers was stalled too, and their elections failed. To fail those over was right, and the checker again knew nothing of it.

No node used more than 2.9 cores, or 5.1 GiB. In one node's profile, neither statuses nor heartbeats were among the sixty costliest functions.

## 4. A loss of power loses nothing

This was `0ffd2ef8` on 21 small machines: five datacenters of three nodes and one machine of hosts, with 120 shards, and a recorder. Each loss of power killed a machine's processes and dropped its unsynced writes.

[The audit](one-audit.md#the-first-audit-still-runs) recorded for 200 s, with seed 93261353, while the power was cut to one node, to three datacenters in turn, to every node, and last to every node and host.
It found **no violation** in 239,676 requests and 192,286 executions. Every datacenter was healthy within 8.7 s of a fault's end.

That load has no `replicated` calls. So 200 callers then counted on a counter each in us-east, as fast as they could, and every other one asked for that. The whole world lost power in the midst of it.

| Afterwards | Local writes: acknowledged; lost | Replicated writes: acknowledged; lost |
|---|---|---|
| Every machine came back | 37,263; none | 8,387; none |
| All but us-east came back, and it was declared lost | 37,085; 916, the oldest from 0.27 s before the end | 10,022; none |

No counter was too high. One thing was wrong: `declare-lost` said that no complete copy was in reach, though all 200 actors then came back from us-west. Its nodes had restarted, and [had no list of namespaces](bugs/power-cut-hid-the-copies.md).
