# Statuses and routes for 360 nodes

<!-- topic: Speed -->

Every node tells every other, five times a second, whom it hears. With nine datacenters of forty nodes that list was most of a status, and working out routes searched it for each pair of nodes, under the lock that every status needs.
These are from `BenchmarkSurvey` in `cluster/mesh`, with 120 shards, three runs each on a busy machine. No cluster of that size has served.

| | Before | After |
|---|---|---|
| A status's part that the mesh makes | 843 bytes, or 1.5 MB/s for each node | 205 bytes, or 0.37 MB/s |
| Routes, with every link up | 1.10 to 1.33 ms | 0.33 to 0.45 ms |
| Routes, with one datacenter cut off | 5.2 to 6.6 ms | 0.61 to 0.65 ms |

The size falls because the list is now bits: one word for each place in a datacenter's list, with a bit for each datacenter. One bitmap over the whole roster would be smaller still, but two nodes with different rosters would read it differently.
The first release cannot read it, so nodes send the list until `berth upgrade finish`. They read both.
The time falls because of the same bits, and because each node's leaders are looked up once and not once for each shard. Those two were not timed apart.

Most of what is left is a term for each of 120 shards, nearly all zero. Clients read the same field, so it was left alone.

## Heartbeats

With 6,000 idle hosts, a node that leads three shards uses 0.46 to 0.62 cores and about 700 MiB (`experiments/heartbeats`, on a busy machine). Two fifths of that is system calls. With hosts' methods indexed once it was 0.55 to 0.56 cores, in three samples on a busy machine. So the target of half a core is missed.

## 360 nodes did not start on one machine

`PATIENCE=25 experiments/many-nodes.sh bin/berth 9 40` was run three times each at `eae2f45c` and `7b2e74d2`, on 32 quiet cores. None served. After 31 to 38 s no status could be had, and nodes logged that they could not reach other datacenters.
Each run was ended at 65 s, having used 1,300 to 1,800 CPU-seconds. That is only 4 or 5 for each node, which must make or accept TLS connections with 359 others.
So it is not known whether the machine was too small, the wait too short, or the mesh unable to form when handshakes time out. The next step is to try 90 and 180 nodes, and then 360 with a wait of minutes.

Since then dials take turns (`node/dialturns.go`), a node of a large cluster greets about one node of each other datacenter, and a survey skips the nodes that no relay hears.
With those, 360 nodes still did not serve after 46 s on 32 quiet cores, in one run at `ac29a3e6`. Routes with one datacenter cut off now take 0.34 to 0.52 ms, on a busy machine.

## 120 shards by default

`berth init` made about 120 shards for a while. Then `TestATenantsHostsCannotMakeADatacenterSeemDown` failed under the race detector: with 70 hosts of 1,300 methods each on a datacenter of one node, another tenant's calls timed out.

| Shards | Race detector | The unchanged test |
|---|---|---|
| 120 | off | Passed |
| 120 | on | Failed in the whole suite, and again in a run of its own |
| 4 | on | Passed: none of 10 calls failed (one run) |

So the default went back to four shards for each node. 120 also [missed their target for CPU](smooth-writes.md#many-shards-and-the-standby-under-steal).

With [part of the cause fixed](bugs/many-shards-multiply-hosts-work.md), the default is about 120 again, unless every datacenter has one node.
Such a datacenter can never grow, so its node would lead all 120 for ever. `TestSeparateMachinesLoseADatacenter` showed the cost: on three cores and under the race detector, six such nodes used 2.6 cores for 78 operations a second.
Every promise held, but `berth restore release` could not reach a shard, and the test failed. It passes with four shards, and has not been run with 120 on more cores.

`experiments/growth.sh bin/berth shards 250000` is a quarter of the peak. It ran alternately on 32 cores, with 12 shards at `7b9d641d` and 120 at the next commit, and was ended after 60 s.

| Runs 1, 2, 3 | CPU an operation, µs | p99 overhead, ms | Steal, s |
|---|---|---|---|
| 12 shards | 164, 228, 235 | 1,488, 409, 18 | 216, 61, 7 |
| 120 shards | unfinished, unfinished, 242 | unfinished, unfinished, 31 | 185, 446, 2 |

The one quiet pair differs by 3%, which does not settle the target of 15%. Under like steal, 12 shards finished in 47 s and 120 did not in 60. We did not find out why.
