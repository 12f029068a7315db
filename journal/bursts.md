# Why bursts that create looked slower
<!-- topic: Speed -->

## The problem

`workloads/bursts.json` at scale 0.25 had a p99 overhead of 29 ms at `f10f53a`, and of 56, 67 and 117 ms at `a8ac31c`. The two builds had never run side by side.

## The protocol did not change

We sent 1,850 calls that create to one simulated shard in a second, which is its share of the spike at that scale, and counted over all five datacenters. A commit took 2 ms on average.

| | `f10f53a` | `a8ac31c` | `c1068620` |
|---|---|---|---|
| Commits | 2,760 | 2,762 | 2,746 |
| Frames | 36,301 | 36,209 | 36,235 |
| Writes to the store | 32,637 | 32,569 | 45,121 |
| Bytes written | 1.69 MB | 1.69 MB | 2.35 MB |
| Allocations, the simulator's included | 993,000 | 1,015,000 | 1,107,000 |
| p50 and p99 over the floor, ms | 17.9, 30.5 | 18.0, 29.6 | 18.2, 29.9 |

The two builds that were measured do the same work, with the same waits. This does not cover the real store, transport or event loop, but [side by side](winning-back.md) the whole difference between them was 2 to 3% of the CPU.

## The runs were not alike

| | `f10f53a` | `a8ac31c`, three runs |
|---|---|---|
| Actors, and awake actors | 250,000 and 100,000 | 1,000,000 and 500,000 |
| Cores | 32 | 30 |
| CPU time stolen by the machine's host, s | 0 | 68, 94, 43 |
| CPU for an operation, µs | 138 | 195, 197, 193 |
| The calm phase, which has no burst, ms | 16.7 | 25.8, 22.1, 25.0 |
| The spike, ms | 31 | 131, 62, 73 |

The calm phase was already a third to a half slower, and `a8ac31c` has 18 to 21 ms for the same load when little time is stolen.
The spike adds 22,000 creates a second, and every node takes part in each. We estimate that at 7 to 9 cores, on top of about 19 that the cluster, the proxy and the generator already used. So close to the limit, a small loss of capacity makes a long queue.

**So we found no regression in the code, and the likeliest cause is the conditions of the runs.** That is an inference: our own machine was too busy to time either build.
`docs/compare.sh bursts` runs `f10f53a` and the working tree alternately, with both populations, and would settle it.

## What has become more expensive since

A create now makes 38% more writes. Each datacenter adds the decision to its change log, and each batch saves its namespaces' usage. Both came after `a8ac31c`, so they do not explain its figures.
In a profile of `rivals creates`, adding to the change log takes 2% of a node, and applying all writes to the store's buffer and flushing it about 19%.

The rest of that profile is flat: lookups in hash tables 12%, allocation 12%, system calls 9%. Next we would keep tables that are only scanned out of the buffer's hash index, and send a batch's feed entries in one frame. We expect a few percent from each.

The crowds at the end of the workload call new keys from four datacenters, so [early copies](storms.md) apply to them.

## Against etcd

`rivals creates --systems etcd,berth` now runs [both](../experiments/README.md) with the same callers, proxy and checks. The earlier figure of 3.7 times came from a harness that was not kept, and we do not know its version of etcd or its settings.

These are with etcd 3.7.4 and `GOGC=400`, on 16 shared cores at a load average of about 200. Neither system got more than three cores, so the rates mean little.

| Servers' CPU for one create, µs | etcd | Berth | Ratio |
|---|---|---|---|
| First run, 2,500 callers | 385 | 164 | 2.3 |
| Second run, each at its cheapest | 451 | 116 | 3.9 |

**The target of five times is missed** in both. `docs/compare.sh etcd` makes three runs of each, alternately.
