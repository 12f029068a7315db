# Enough shards
<!-- topic: Speed -->

## The problem

At full size, nodes refused calls with a fifth of their cores idle. There were four suspects: a leader's one thread, a limit that cuts for a delay which is no queue, callers who stay with a slow node, and refusals of calls that still had time.
`brief.json` ran on `ca6773fd` with 40 million actors, 16 shards, and four nodes of 8 cores in each datacenter. The peak was carried. Three bouts of refusals came outside the cut and its heal:

| | Refused | Where |
|---|---|---|
| A third of a datacenter's hosts were killed | 59,000 | Mostly one node, with 3% stolen and 30% idle. Its leaders took 2.1 cores, and 0.9 of those to read states for wakes. |
| A restarted node took five shards back | 26,000 | That node. Its new leaders took 2.4 cores, of which 1.2 were their scans for the standby. |
| One shard moved to a bad machine | 1,367 | That shard, for the 2 s until it moved back. |

Each was a leader with a burst of work that only its own thread could do. At 4,000 operations a second it has little to spare. That a thread was full is inferred from the profiles, which began seconds later and do not tell the leaders apart.

**Wrong guesses.** That emptied nodes were well, and only looked stolen from: the three that we looked at lost 45 to 65% for part of that time, and kept no shard for some tens of seconds after it. That the limit is to blame: with every node frozen for three quarters of the time, 11,000 calls a second on one machine all succeeded.

## What was built

- **Twenty shards for each node,** up to 256. That leaves two each for ten times the nodes. `berth dev` keeps four, and so does a datacenter of one node, which cannot grow.
- **Moves come in rounds** of a quarter of one node's share, so they take as long with any count of shards. With four a node a round is one move, as before. That goes for leaders, the order of followers, and replicas.
  In the model a node gives up 20 leaders, or 64, within a second. A fourth real node had its share of 60 shards in 18 s, and one was removed in 10, with no failure.
- **Shards count as busy by the node's traffic.** By the shard's, a datacenter of 80 would have been idle up to 28,000 calls a second.
- **The leader is each of its three replicas in turn.** Replicas are on three nodes in a row, and the first used to lead. So a node's shards could go only to the next two.
  In the first run with 80 shards, a disk stalled while another node led nothing. That one held few of the shards, leaders went to 42, 3, 0, 35, and 33,290 calls were refused. Now a lost node's 20 go 7, 6, 7.
  Which nodes hold a shard together has not changed, so neither have the links nor the odds of losing two replicas. Clusters from earlier releases keep the old order, since their stores must agree on it. Its own gain was not measured.
- **Two costs no longer grow with shards.** The standby's idle sweep read at a fixed pace for each, and a node looked at the size of each of its many more files every second. With 120 shards those were 2.9 and 1.3 points of the 14 that a node's profile had grown by.

## What it gains, and costs

One build ran on the same 35 machines with 8 million actors, once with each count. It had none of [the changes for a lost host](lost-hosts.md).

| Shards | A write at the peak: p50, p99, ms | Nodes' CPU, s | Refused when hosts were killed |
|---|---|---|---|
| 16 | 41, 166 | 6,393 | 62,448 |
| 80 | 39, 153 | 6,924 | 0 |

**The aim of 5% for 120 shards is not shown to be met.** On one machine at 12,000 operations a second, nodes and hosts took 11, 5 and 12% more with 120 than with 12, before the last change above. One pair after it gave 3% less, on a machine so busy that it settles nothing.
The rest is flat: Raft's work for smaller batches, ticks, and each leader's timers. Silence from idle groups [would not help under load](idle-sessions.md#what-stands-in-the-way).
Small nodes pay most. With 0.17 of a core each, `uneven-steady.json` took 12% more CPU with 80 shards and failed 504 calls after its first 8 s, where 16 failed none.
Each shard also gets less of a node's memory for its standby's backlog. With 60 shards in 2 GiB, actors of 600 KB that had just moved in were copied up to 1.7 s late.

## The checks of uneven machines

`uneven-steady.json` ran four times with 16 shards, on four cores of a shared machine, once before these changes. In three no call failed from 8 s on, and no leader moved twice.
In the other, 2,805 calls failed in one bout and two leaders moved twice. That was not traced. The machine's load was between 40 and 100 in the last three.
The scripts for a blocked log, large replies and a move on a narrow link, a slow link, a flapping node and a deaf leader all passed, and so did eight variations of their delays, periods, sizes and victims.
When a node's disk stalled for 1.5 s, the slowest call took 0.5 s, which is the time to notice. Handing 20 shards back took no call over 25 ms. Those were eight stalls, at 400 calls a second.

## What lost

**Counting a node that has refused calls as slower** (`experiments/variants/strained.patch`). Speed is relative to the median node. So with three bad machines of four, the good one keeps its share while the others refuse.
That cost 63,000 calls in one run at full size. The patch gives such a node 0.7 of its speed for a minute, and lifts the bound on what the others may lead.
With three of four nodes held to 0.1 of a core, it failed 15,264 and 7,622 calls in two runs, and one had 74 elections. The one run without it failed none. With 0.125 it was 0 against 16,797, but nothing was refused in that run of the patch, so it never acted. That shows no gain.

## What is left

[A later page](load-and-leases.md) goes on from here.

- **Most of a datacenter's machines being bad at once,** as above.
- **A node with a third to a half stolen leads nothing,** where it could lead about a tenth of the shards. The others then have 10% more to do.
- **Leaders still move under an even load,** because stolen time changes. At full size that is a shard every few seconds.
- **The limit takes slow commits for a queue.** In a model whose commits took 200 ms whatever the load, calls waited up to 0.9 s. With commits that varied up to 500 ms, 1 to 2% were refused. No real run has shown that.
