# 1.5 million operations a second, in eight datacenters
<!-- topic: Speed -->

**The question.** `nine.json` has [never had a clean run](machines-with-copies.md#3-eight-datacenters-the-benchmark-broke-first). With today's links, leaders and 200 shards, does it have one, and if not, what gives way first?
It needs about 700 busy cores, so one machine cannot say.

**The answer is no.** It answered 1.45 million a second and refused 3.6%, and load alone failed shards over.

## The run

This is one run of `23b5464d`. The machines allowed eight sites, so the ninth datacenter's share was spread over the rest. Each had ten nodes, and five machines with 120 hosts and a generator each: 120 virtual machines of 8 cores.
There were 20 million actors, where the workload has 500 million, and all of its 12 million awake ones. It ran for 40 s after its warm-up of 20.

| Answered local calls | p50, ms | Limit | Times | p99, ms | Limit | Times |
|---|---|---|---|---|---|---|
| A read | 38 | 18 | 2.1 | 1,511 | 66 | 23 |
| A write | 87 | 37 | 2.4 | 1,782 | 104 | 17 |

The limit is [two or four bare round trips](where-the-time-goes.md). An operation took 268 µs and 1.9 packets, and wrote 6.7 KB. The standby's lag was 2 s at p99.

| Cores | Computing | In the kernel | Stolen | On disk | Idle |
|---|---|---|---|---|---|
| Nodes' machines | 40% | 30% | 3% | 1% | 26% |
| Hosts' and generators' | 30% | 24% | 5% | 0% | 41% |

| By machine | Half | 90% | The last |
|---|---|---|---|
| The median call through a node, ms | 54 | 93 | 274 |
| Making the awake actors, s | 97 | 111 | 113 |
| The final sweep, s | 19 | 23 | 23 |

## What gave way

1. **The busiest datacenter.** All had ten nodes, but us-east has 18% of the callers, and had 59% of the refusals. The slowest 1% of calls waited 2 s for admission at a gateway. Nothing sends a datacenter's work elsewhere.
2. **The start.** The load began at its full rate, and a fifth of the warm-up was refused. Refusals fell from 485,000 a second at 9 s to about 20,000 at the end, so it was recovering and not collapsing.
3. **Leases, under load alone.** In two minutes 884 leases for failover lapsed, and leaders changed 1,054 times. Shards failed over at twelve moments of setup, and three of the run.

The check found no lost write and no wrong count in 100 million operations. **It found 470 violations of P3,** each an actor that changed its home with no move. It rightly excuses no failover that the workload did not cause.
All but two were of actors that had been made in us-east or us-central, whose shards failed over. The three whose records were printed had the generation that a failover gives. The others were not read.

[An earlier release](machines-with-copies.md#3-eight-datacenters-the-benchmark-broke-first) failed 6% on 96 nodes, with 193 µs an operation. Those were other machines, and its generators ran late.

## What stands in the way

- Ten such nodes are too few for us-east's 264,000 operations a second. At this cost for an operation it needs about fourteen, which we did not try.
- Five hundred million actors would take about half an hour to make, and more disk than these machines have. These 20 million took 0.9 TB with their replicas and copies.

The leases were [traced to flushes](load-and-leases.md) that had fallen behind. This run has not been repeated with that fix, or with [the log's buffer](bugs/large-frames-keep-a-store-behind.md).
