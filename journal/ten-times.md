# Ten times Tidewell
<!-- topic: Speed -->

Nobody has run this. It is arithmetic on runs of a tenth of the size and less, and on two measurements made for it.

| | Tidewell, as [run](full-size.md) | Ten times |
|---|---|---|
| Operations a second | 327,500 | 3,275,000 |
| Actors, and awake | 40 and 2 million | 400 and 20 million |
| Hosts in a datacenter | 600 | 6,000 |
| Nodes in a datacenter, of 8 cores | 4 | 40 |
| Shards | 16 | 160 |

Each node then has the same share of calls, creates, bindings and state as it had: 16,000 operations a second, and 30 million bindings in 1.4 GB.
Three nodes [carried that for 30 minutes](past-performance.md#thirty-minutes) on one core each. What follows is what does not divide.

## What breaks, in order

**1. The count of shards, which is fixed when the cluster is made.** A shard's leader is one thread. At Tidewell's peak it serves 4,000 operations a second.
With 16,000, when we tried one shard for each node, a node on a slow machine fell behind and never caught up. Keeping 16 shards would give each 41,000, and only 48 replicas for 40 nodes to hold.
So a cluster made with the default breaks at about **four times** its first size, however many nodes are added. One made with 160 shards does not, and pays for smaller batches until it has grown:
16 shards cost 178 µs an operation where 4 cost 158. The limit is 256. Shards that split would be the cure, and are not built.

**2. Every host talks to every node.** Pairs grow a hundredfold, from 12,000 to 1.2 million. We measured idle hosts against three nodes with 12 shards, on five virtual machines, once
(`berth host --count 100`, many times over):

| Hosts | 0 | 600 | 3,000 | 6,000 |
|---|---|---|---|---|
| A node's cores, mean of three | 0.06 | 0.11 | 0.24 | 0.34 |
| A node's MiB | 47 | 75 | 189 | 324 |
| All hosts' cores | | 0.14 | 0.68 | 1.36 |

That is linear: a pair takes 47 µs of the node each second and 75 of the host, and 47 KB at the node. At ten times it comes to 146 cores, or 45 µs more for each operation, where it is now 4.5.
A node can bear its third of a core. This is the least that it will cost: a pair would carry under 3 operations a second, so nothing shares a packet or a wake-up.
The full-size cluster at a twentieth of its load, whose pairs were about as quiet, took 996 µs an operation. It is a cost, and not a wall, so long as hosts do not all connect at once: 6,000 that did, on 16 crowded cores, left the nodes no time at all.
The cure is to give each host a few shards, so that it dials only their nodes. Placement already chooses among the hosts that a shard knows.

**3. Every node talks to every node.** With 200, each hears 1,000 statuses a second, of 570 bytes. Working out the routes takes 1.6 to 2.3 ms, where 20 nodes take under 0.1,
and a node does it five to ten times a second with a lock that its links wait for. That is a few milliseconds on the p99. It grows with the square of the nodes, and would be the wall at about thirty times.
Sixty nodes is the most that we have started.

**4. Every datacenter holds every binding, for ever.** This does divide among nodes, but not among datacenters, and a destroyed key keeps its tombstone.
At 5,000 new keys a second, ten times the peak's, each datacenter's disks gain 60 GB a day.

## What does not

Consensus is for one key at a time, so a storm or a create costs what it did. Freshness leases go between the leaders of one shard, and so grow with the shards.
A lost node's shards go to two others whatever the size, so a failover is the same work, but ten times as frequent.
The wide area carries 15% of the calls, which is 450,000 a second over ten pairs of datacenters, spread over their nodes.
