# What the new loop, call path and store gain together
<!-- topic: Speed -->

[Waking on packets](waking-on-packets.md), [reusing memory](reusing-memory.md) and [cheaper commits](cheaper-commits.md) were meant to carry the whole peak on one machine, at 60 µs an operation.
**They do not. Of the scales tried, the highest with a p99 overhead of at most 25 ms is 0.25, as it was.** There, reads and writes take little more than half as long, for 17% more CPU time.

"Before" is `2fdfd314`, which has none of that work, but already reports reads and writes apart. The builds ran alternately on a 32-core virtual machine that did nothing else, and each cell has the three runs in order.
Each build ran with its own [generator and proxy](lighter-generator.md), so these runs do not separate those from the servers. Compare only within a table, since the machine changed between most of them.
Times are in ms. Those of local calls are whole, and the others are above the network's minimum. Steal is how long the cores waited for physical ones. No run had a violation.

## A quarter of the peak

`docs/measure.sh load 0.25` makes 81,881 operations a second for 15 timed seconds, with 250,000 actors.

| | Before | `86d5c0d3` | Target |
|---|---|---|---|
| Local read, p50 | 3.39, 3.17, 3.30 | 1.70, 1.53, 1.73 | 0.6 |
| Local write, p50 | 8.18, 7.65, 8.07 | 4.70, 4.33, 4.97 | 1.5 |
| Create, p50 | 10.4, 9.6, 10.4 | 9.2, 8.8, 10.1 | 3.5 |
| Call to an awake actor, p99 | 16.4, 13.0, 13.6 | 10.8, 10.5, 11.8 | |
| p99 overhead, which creates set | 25.0, 18.4, 21.2 | 19.9, 19.6, 23.3 | 8 |
| µs an operation | 204, 190, 196 | **233, 229, 230** | |
| Nodes' cores | 13.3, 12.8, 13.2 | 14.6, 14.3, 14.3 | |
| Hosts' cores | 3.3, 2.8, 2.9 | 4.6, 4.5, 4.5 | |
| Generator's cores | 2.41, 2.43, 2.45 | 2.35, 2.41, 2.42 | |
| Proxy's cores | 1.49, 1.49, 1.52 | 1.29, 1.30, 1.31 | |
| Largest node, MiB | 762, 838, 846 | 886, 904, 883 | |
| Failures | none | none | none |
| Steal, s | 9, 0, 5 | 1, 1, 11 | |

Every target for latency is missed, and the generator is no cheaper at this load.

## Scale 0.35

`docs/measure.sh load 0.35` makes 114,634 operations a second.

| | Before | `86d5c0d3` |
|---|---|---|
| Local read, p50 | 3,072; 4.40; 4.14 | 3.45, 2.55, 3.35 |
| Local write, p50 | 3,244; 10.5; 10.0 | 8.5, 6.5, 8.5 |
| Create, p50 | 3,463; 15.4; 14.4 | 14.3, 11.9, 14.8 |
| p99 overhead | 6,550; 40.6; 36.9 | 36.5, 26.6, 43.7 |
| Generator's lateness, p99 | 5,939; 6.3; 5.1 | 6.3, 4.0, 5.2 |
| µs an operation | 111, 173, 170 | 177, 170, 174 |
| Generator's and proxy's cores | 1.8, 4.2, 4.3 | 4.0, 4.1, 4.1 |
| Failures | **2,** 0, 0 | none |
| Steal, s | **959,** 1, 5 | 9, 1, 5 |

No fault explains the two failures in the starved run, and we did not keep their errors.

## Is saturation worse?

A build from the middle of this work [failed 1.3 million operations](reusing-memory.md#figures) at scale 0.35 under heavy steal. That was before `9052b9d4` kept a starved generator from falling behind.
Steal cannot be ordered, so we confined every process to 14 cores with `taskset`, 4 s after the start. That is about what the starved run above had. The scale was 0.35, with `population` 400,000 and `awake` 100,000 before scaling.

| | Before | `2dbca6e6` |
|---|---|---|
| Failures | none | none |
| All operations, p50 | 955, 47, 39 | 17, 66, 61 |
| p99 overhead | 2,357; 402; 246 | 165, 364, 574 |
| Generator's lateness, p99 | 1,857; 208; 90 | 84, 285, 493 |
| µs an operation | 100, 99, 99 | 96, 96, 97 |
| Steal, s | 0, 0, 0 | 0, 0, 0 |

It is no worse, as far as such scattered runs can show. The failures did not come back, but their cause is not proven either: steal also stops a thread while it holds a lock, which a lack of cores does less.

**The same load that takes 20 cores of nodes and hosts when it may is carried by 11.** So nearly half of the cost at this scale goes once batches are large, and what is left has fallen by only 3%.

## Heavy writes

This is `agents.json` at scale 0.25, or 28,173 operations a second. It was cut to 5 s of warm-up and 15 timed, with `population` 600,000 and `awake` 200,000 before scaling, and the default memory.
So it cannot be compared with [the whole workload](heavy-writes.md#the-result-on-one-machine).

| | Before | `2dbca6e6` | Target |
|---|---|---|---|
| Local read, p50 | 3.70, 5.13, 3.40 | 2.37, 1.74, 1.85 | |
| Local write, p50 | 10.2, 16.0, 9.5 | 7.9, 6.3, 7.4 | |
| Local write, p99 | 108, 128, 106 | 105, 100, 349 | |
| All operations, p99 | 261, 279, 258 | 258, 252, 363 | |
| p99 overhead | 48, 112, 43 | 47, 93, **768** | 25 |
| µs an operation | 753, 673, 709 | 726, 687, 663 | 250 |
| Largest node, MiB | 844, 874, 890 | 1,023; 1,020; 1,089 | |
| Failures | none | none | none |
| Steal, s | 8, 91, 8 | 3, 4, 4 | |

**The tail may have got worse.** The runs of 93 and 768 ms had little steal, and their generator was under 2 ms late, so the stalls were in the cluster or its disk. We have not found their cause.
In five runs of both builds, the p99 of all operations is also far above the p99 overhead, which counts only calls and get-or-creates on awake, cold and new keys. We did not keep the rows that would show which others are slow.

## Idle

`berth dev` used 0.70, 0.72 and 0.75 cores before, and 0.65, 0.69 and 0.66 at `2dbca6e6`, over 8 s that began 7 s after its start. The target is 0.2.
On another machine, `86d5c0d3` and `1f929195` used 0.75 to 0.80 in six runs.

## Not timed

Scales from 0.5 up, the whole population, failover and the rivals were not run. The TypeScript counter gave no figure: with 20,000 actors and 4 s for each phase, neither build finished in the 28 s that we allowed it.
