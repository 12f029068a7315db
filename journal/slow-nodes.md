# Slow nodes and hosts
<!-- topic: Speed -->

Since release 0.4.0, [leaders are placed by cost over speed](placing-leaders.md), which replaces the probation and the handovers below. The rule for hosts is now [a part of spreading](slow-hosts.md).

## The problem

Berth knew two states of a node: heard, or silent for about a second. One that stalled for 200 ms at a time was always heard, so it kept its shards,
and the p99 of every caller went from 6 ms to 200. A throttled disk was noticed only if one write took half a second. A slow host got its full share of new actors.

## The rule

A process is slow if a measure has been bad in four of its last twenty half-second samples, and is three times worse than most of its peers' (`internal/cluster/health`).
A node has two measures: the share of time for which its process was paused, and the mean time to sync its log. A host has one: the round trip of the node's pings.

| Choice | The option that lost, and why |
|---|---|
| A node judges itself, from its peers' reports. | Peers could time its answers. They cannot tell its pauses from the network's or their own, and would have to agree. |
| It must be worse than more than half of its datacenter. | With a fixed limit, overload moves every leader. This one condition also keeps slow nodes a minority. |
| Its fourth-worst sample is compared with the peers' second-worst. | With the same statistic on both sides, the first node that a common overload reaches takes itself for the only one. |
| Pauses count as a share of time. | The mean delay that they cause grows with the square of their length, so a pause twice as long as the peers' would pass for four times worse. |
| Slow is a preference. Such a node may win an election, and hands over at its next tick. | If it could not stand, a shard whose other survivor lacks some of the log would have no leader. |
| It keeps its replicas. | A commit needs two of three, so a slow follower costs little, and a copy would load the very machine that is in trouble. |
| `/readyz` fails. | A load balancer has no other signal. The price is that a rolling restart waits, which is right: stopping a healthy node would make commits wait for the slow one. |
| An HTTP answer says that the node is slow. | The TypeScript client reads `/v1/nodes` only every 5 s, and not at all if it knows the nodes by other names. |
| A host is judged by round trips, against the hosts of its kind. | A host could report its own pauses, but needs a 20 ms timer for that even when idle. The gaps between its heartbeats hardly show a pause of 50 ms. |

These options were weighed, and not built. The limits (15%, 10 ms, 15 ms) were chosen and not tuned.

The store's handover for one write or flush that hangs stays. It acts in half a second, where this rule needs four samples, and a write that never ends gives no sample.

Nothing that a healthy leader does waits for a slow follower. Commits, and the leases and reads that rest on them, need two of three. Sends never block.
Marks wait for other datacenters' leaders, and not for followers. After a handover, destroys and moves wait 2 s for the old leader's leases, as after any election.

## Measurements

`workloads/slow-node.json`, shortened to 85 s, on 16 cores that other work kept at a load average of 45 to 140. Latency was far above normal throughout, so these show only the direction.

| p99 overhead of local calls, at scale 0.01 | Before the fault | From 5 s into it |
|---|---|---|
| Freezes of 300 ms, without the rule | 207 ms | 324 ms |
| Freezes of 300 ms, with it | 67 ms | 101 ms |
| Freezes of 50 ms, with it | 68 ms | 89 ms |

No operation failed. At scale 0.02 the two nodes led nothing 1.7 and 2.8 s after the fault began, and had their shards back 23 s after it ended. Each changed state twice, and none of the other 13 ever did.
Two hosts with the same freezes were marked after 4 and 5 s. The one with 50 ms lost its mark for 5 s of the 25, probably while its only peer was starved too.

A throttled disk was also tried in the simulator, with the real store, and 40 ms, 0.7 s and 3 s added to each write.

## On separate machines

These are single runs on [20 nodes on virtual machines](heavy-writes-on-machines.md), whose report files were not kept.

- With `slow-node.json` at scale 0.25, p99 overhead was 35.6 ms before the fault, 34.2 during it and 28.6 afterwards. No operation failed.
- With one disk throttled to 50 operations a second, its node handed over its shards in about 3 s, and had them back about 20 s after the throttle ended. It did not flap.

In 30 minutes of heavy writes with no fault, one node of the 20 judged itself slow once, when its syncs took 11 ms. It had its shards back after 22 s.

## What went wrong, and what is left

- An idle host with freezes of exactly 50 ms is not noticed, and one with 300 ms takes 6 s. The node's pings then ride on its answers to heartbeats, and so tend to arrive while the host runs.
  Calls arrive at any time, so it is noticed once it has a few actors. Pings now vary their interval, so that they cannot keep step with a periodic pause under load.
- TypeScript hosts did not say how long they held a ping before echoing it, so their round trips looked hundreds of milliseconds long. They do now.
- The simulator drops a status that is sent to a paused node. With an exact period of 100 ms the frozen node heard no peer, and never judged itself. Its test now varies the period.
- A slow disk is not noticed if half of the nodes hold no replica, as with one shard on five nodes: those write nothing, and so cannot be compared.
- Pauses that come less often than every 2.5 s, or that are under about 30 ms each, are not noticed.
- A node is not judged until it has had its shards back after starting, since catching up makes its disk look slow. So one that restarts while slow may lead for a few seconds.
