# Unkind traffic, and more nodes
<!-- topic: Speed -->

[The workloads](../workloads/README.md#unkind-traffic) each make one thing worse than the peak. They ran cut to about 10 s, with disks in memory, on a 32-core machine
so busy that 80 to 330 threads were waiting for the 18 cores that we had. So waits here are worth little. Failures, repeats, memory and simulated time are what found the cliffs.

    jq '.population=4000000 | .phases[0].duration_s=2 | .phases[1].duration_s=10' workloads/flat.json > short.json
    bin/berth bench short.json --scale 0.01

| At scale 0.01, one run each | Failures | The number, ms | CPU, µs an operation |
|---|---|---|---|
| `peak` | 0 | 73 | 625 |
| `flat` | 0 | 92 | 738 |
| `steep` | 0 | 106 | 680 |
| `one-region` | 0 | 116 | 652 |
| `abroad` | 0 | 121 | 879 |
| `bursts` | 0 | 410 | 801 |

None had a violation. A burst of creates is more work than that machine had room for, and the phase after it was normal again. Nothing else stands out from the noise,
but at this scale the hottest actor is not hot and the caches are not full.

With 64 KB each way, 500 calls a second (scale 0.05) had no failure, and the get-or-creates among them took 9 ms at p99. We thought of moving large calls off the connection that carries votes.
The proxy has no limit on bandwidth, so no gain could be shown, and they stay. On a real link this is the first thing to look at.

## Cliff: many large writes at once

It showed in setup, before the workload began. 1,800 actors each wrote 512 KB twice. That took 47 s and over 4,000 repeated requests. Hosts lost their connections
("nothing fresh heard for 4s") again and again, shards lost their leaders, and a host grew to 1.4 GB.

A host sent every `Save` at once. They queued ahead of its pings and leases. After 400 ms it sent them all again, so the longer the queue, the faster it grew. Loading had the same shape: a megabyte for every actor that wakes.

Now [bulky questions take turns](../internal/sdkcore/host/bulk.go), with 512 KB unanswered for each host and shard, and are given longer before a repeat. Small ones pass them.
A page is 256 KB, and the first, which cannot wait for a turn because nobody knows its size, is 64 KB.
Here 600 actors write 1 MB each, and then 120 of them are woken within 200 ms. The builds ran alternately; the first pair had the busiest machine.

| Three runs | Before | After |
|---|---|---|
| Requests that setup repeated | 512 or more, 0, 0 | 8 to 15, 0, 0 |
| Writing, s | 24.8, 4.5, 7.7 | 11.7, 6.2, 7.2 |
| Largest host, MiB | 607, 393, 599 | 143, 128, 128 |
| Slowest wake, ms | 740, 213, 566 | 1,476, 91, 575 |
| Other calls, p99, ms | 75, 13, 74 | 157, 9, 46 |

So memory is bounded and the collapse is gone, and the waits show nothing either way. The price is five round trips to the home for the first megabyte, and four for each later one, where there was one.
The bound is for each host: hundreds of hosts that all write megabytes at once can still congest a shard, which then sheds small messages with the large.

## Cliff: a move took a round trip for each megabyte

The actor is stopped meanwhile. At 150 ms, one of 60 MB could not move within a call's ten seconds. Receipts count too: they hold 30 s of the replies to writes.

Sending every page at once would put 16 MB into the next home's log ahead of each small write. So pages are paced, at 64 MB/s for all of a shard's moves, which take turns, with 48 pages unanswered at most.
After a silence only the oldest page is sent again, and two more with each answer. If a page that was sent only once is answered, the link was slow and lost nothing, and repeating stops.

| 16 MiB | Before | After |
|---|---|---|
| From the first page until the next home knows, 150 ms apart, simulated | 2,644 ms | 632 |
| The same, with one page lost | 3,144 | 1,283 |
| Seven real moves: median and slowest | 1,593, 3,322 | 966, 1,368 |

`go test ./internal/shard -run BigMove -v` gives the simulated ones, with `abroad` set to 75 ms. Pages share no key, so their order does not matter. The move is proposed only when all are answered, and a mutant checks that.
Copying while the actor still runs would stop it for less, but needs a second pass for what changed. It was not built.

## How many shards

Sixteen shards fall 6, 5, 5 on three nodes. On twelve, four nodes lead twice as many as the rest. No placement mends that, so the count now follows the nodes: four each, or 12, 24 and 48.
Every node then leads and holds the same share, and talks Raft to the same four neighbours, whatever the size.

One shard a node [batches better](full-size.md). But a dead node's whole load then falls on one other, and the count can never change: twelve shards would still divide evenly among 4, 6 or 12 nodes.
`--shards` and a plan's `shards` set another count. We did not time them against each other.

## Six and twelve nodes

Every node sends every other a status five times a second. With 60 nodes that is 14,000 a second through the proxy, when idle.

- Twelve nodes a datacenter ran the proxy out of its 20,000 descriptors: 2,880 connections held four each, and dials that timed out held the rest. Timers are now lent for one sleep,
  and only nodes that share a shard have a bulk connection, which leaves 2,040. The proxy then held about 6,000. It also takes more threads for a large cluster.
- Six nodes ran with no failure once the proxy had the threads, and it used half a core nearly idle. With two threads on that machine it starved, links went stale, and setup failed.
- Twelve still never finished starting. We blamed the busy machine for a good while, wrongly: a profile had 58% of all CPU in the mesh's survey. Each link that came or went made its
  nodes tell all 59 others, and each of those looked again for a relay to every node that it could not hear. That made nodes late, so more links went.
  Resting 36 ms between such surveys let it start, but setup failed. Now a cluster of over 24 nodes gathers news of links, its own too, for 100 ms.
  A new leader or a lost neighbour still counts at once, and smaller clusters are as they were.

| `peak.json`, 6 s, one run each | Scale | Failures | CPU, µs an operation | Busiest node, over the mean | Proxy, cores |
|---|---|---|---|---|---|
| 3 nodes | 0.003 | 0 | 2,028 | 1.1 | 0.2 |
| 6 | 0.006 | 0 | 1,768 | 1.1 | 0.5 |
| 12 | 0.012 | 0 | 1,849 | 1.1 | 1.4 |

At so light a load that is mostly the cost of idling, and the first two rows are of a slightly earlier build. The statuses are what grows: each node's share is linear in the cluster's size.
Sending them less often between nodes that share no shard is the next thing to try.

One machine could not carry twelve nodes a datacenter at a real load, so we later grew one datacenter alone, on 18 virtual machines, with tokens on ([the runs](results/manual/machines-nodes.json), one each).
At 4,100 operations a second for each node, an operation took 196, 189 and 185 µs on 3, 6 and 12 nodes. The number was 22, 25 and 63 ms. We did not find out why the last is so high:
new keys stayed at 18 ms, so it is on the way to the hosts, and all 192 of those shared one machine.
