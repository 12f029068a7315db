# Placing leaders by cost over speed
<!-- topic: Speed -->

## The problem

Release 0.3.0 knew two kinds of node, [slow and not](slow-nodes.md). On 35 machines of which a sixth had half of their cores stolen, that made things worse:

- A slow node gave all its shards to one neighbour, since ties in the choice of a successor were broken by `shard%2`, and a node's shards are four apart. Leaders went from 4, 4, 4, 4 to 8, 4, 4, 0, and the neighbour refused calls.
- With no shards the node looked well, or the loaded others looked as bad. It then took all four back at once.
- A node that was half as fast as the others, and not a third, kept everything.
- A bad link counted for nothing. With 50 ms added to one node's round trips, a third of all writes took 200 ms for as long as that lasted.
- A node that lost its network for 2 s in every 8 got its shards back each time: 72 elections in 75 s.

## The design

Each node tells its neighbours one number, its *speed* (`internal/cluster/health`), and a running count of the work of each shard that it leads.
Every node runs one pure rule on those (`internal/cluster/balance/leaders.go`): move a leader if that lowers its node's cost over speed, and raises no other's as high.
The shard's leader records a move by putting another voter first, and the store hands over at its next tick. The store no longer chooses between slow and fast.

| Choice | The option that lost, and why |
|---|---|
| A node works out its own speed. | Peers could remember each other's silences, which would also catch a node that keeps crashing. But a peer that restarts forgets, and nodes that disagree undo each other's moves. |
| Speed is relative to the median of the peers, taking the worse of two middle values. | Against the best peer, two bad disks of three would send ten shards to one node, whose commits must still wait for one of the two. |
| Four measures, of which the worst counts. | A product would count one pause three times, since it also shows in syncs and round trips. |
| The wait for a core comes from the kernel's counts of queueing and steal. | The detector of pauses misses anything under 20 ms, and stolen time comes in shorter pieces. CPU time alone says nothing, since batching keeps it level. |
| A link is judged by the node's best one. | With the worst, or the mean, a node's bad link lowers all its neighbours' speeds too. |
| A long sync counts for the share of time that it fills. | The mean turns one write of 300 ms among 200 quick ones into 2.5 ms. |
| An outage is a shard that the node was meant to lead, and lost. | Thresholds for silences, pauses and hung writes would each need tuning, and would fire on every node when a whole machine pauses. |
| `/readyz` goes by the present measures, and not by the memory. | A rolling restart would wait for minutes on a node that is well again. |
| An idle shard costs 1, and a move must gain half of that, or a tenth of the node's traffic. | A tenth of the whole cost would leave 12 shards a node at 11 and 13. No margin would follow noise. |
| The first voter stays the record, and a node that restarts gets its shards back together. | If the rule handed them back, a restarted node would be ready before its hosts had dialled it, and a rollout would go on too soon. |
| While any neighbour tells no speed, only counts are evened out. | Release 0.3.0 does that, and would undo anything else every second. |

The limits were chosen, and then checked against the runs below. They were not searched.

## What went wrong on the way

**A standard that sticks.** A node that has given its shards away must not count as well merely because the others now stall under them. The first version held a troubled node to its peers' old level, and let its speed *fall* by that too.
When all four nodes were overloaded at once, the first to dip stayed at 0.3 to 0.6 for the whole run, though it was paused for 210 ms of each second and the others for 650. Leaders went to 0, 8, 8, 0, and 21% of calls failed.
Now the old standard only holds back a recovery, and a node that is clearly better than its peers is let off.

**Noise in a measure that did not matter.** A sync of 6 ms against the others' 3 cost one node a third of its speed and two shards, while commits took 50 ms. A delay under a third of the peers' own round trip and sync now counts for nothing.

**Noise near a floor.** With half of the machine's time stolen, idle nodes were paused for 130 ms of each second beside their peers' 70, and lost up to a third of their speed. The floor and the peers' level are now added in quadrature, where the larger used to count.

**Recovery by a half-life is fastest at its start.** A flapping node went from 0.27 to 0.51 between two bouts, and was given a shard: 15 elections, where 8 are needed. After a relapse, recovery now begins only after a calm.

**A leader with a slow disk deposed itself.** Its followers applied the new order of voters before it did, and told it. The store took that for news from elsewhere, stepped down, won again, and had forgotten whom it had chosen. The simulator's stuttering disk found it.
A leader now takes its own reordering without an election, since no quorum changes.

## A leader that is there, and does nothing

**It hears nobody.** Its slowest calls took 5.4 s, against 0.5 s for a leader that is not heard. Its heartbeats kept both followers loyal until Raft checked its quorum, after 1 to 2 s.
By then its gateway had repeated the calls and dropped their routes, and it holds a request for 3 s before it admits that it knows no leader.
A leader that has heard no voter for 0.4 s now sends nothing. The others elect within a second, hosts save there, and the slowest call took 0.99 s.
Stepping down at 0.4 s lost: two followers that pause together would cost an election, whereas now they answer the heartbeats that wait for them, and nothing changes.

**It hangs in a turn.** Heartbeats come from the store, so nothing noticed. After a second in one turn the store now hands that shard over, and does not take it back until the turn has ended.
Only that shard goes, since the cause may be its own data. For the same reason the wait doubles each time: a turn that is merely long would otherwise be begun again on each node in turn.

**It stays slow.** After ten minutes its replicas leave as a removed node's do. Only a node that calls itself slow counts, and not one at half speed: with four nodes that would put a third more on each other disk, whenever stolen cores came or went.

## Measurements

All are from one shared machine, with 10 to 60% of its time stolen, so only runs that were made side by side can be compared.

Three nodes take 200 writes a second, and one is in trouble. The figures are from 15 s after it began, in one run each.

| Trouble | p99 in 0.3.0 | p99 now | Elections now |
|---|---|---|---|
| 50 ms more on each round trip | 200 ms | 8 ms | 4 |
| No network for 2 s in every 8 | 570 ms, and 72 elections | 12 ms | 15, and 20 in a far noisier run |
| 5% of packets lost | not run | 9 ms | 8 |
| One sync of 300 ms every 3 s | not run | 10 ms | 4 |

`workloads/uneven-steady.json` gives four nodes 0.17 of a core each, and freezes one for half of the time. These runs were on a quiet machine of 32 cores, seven clusters at a time, with and without this change in turn.
They came before the rules for capacity. The load is 11,000 calls a second, and failures count from 8 s on.

| Shards; runs | Without: leaders; failed | With: leaders; failed; median second's p50 |
|---|---|---|
| 16; 12 | 8, 4, 4, 0 in ten; 4.8 to 26%, median 12.8 | 6, 5, 5, 0 in all; **2.2 to 6.7%,** median 3.7; 92 to 162 ms |
| 32; 3 | 16, 8, 8, 0; 19 to 30% | 11, 11, 10, 0; 7.5 to 15%; 159 to 284 ms |
| 48; 3 | 24, 12, 12, 0; 21 to 37% | 16, 16, 16, 0; 15 to 24%; 206 to 313 ms |
| 16, and no node freezes; 3 | none in two, and 9.2% | none |

**The aim of no failure is missed.** Three such nodes cannot carry that load on this machine: even four failed once. On the shared one, single runs at 8,000 and 9,000 calls a second failed none, where 0.3.0 failed 2.2% at 8,000.
With 47% of that machine stolen, 64% failed at 8,000.
Five moves are the least, and eight runs of the twelve made five. The others made 6 to 10, and in two a shard moved twice. In one of the three runs with no frozen node, a shard went away and came back. Those were not traced.

**Four shards a node stayed the default,** [until later](enough-shards.md). The guess was that 8 to 12 would do better, since one move is then a smaller step. They do spread evenly, but each shard batches less, and that costs more than the unevenness.
That is for nodes that are short of CPU. It was not measured on nodes with cores to spare.

## At full size, speed is not capacity

On 35 machines with 7% of their time stolen, and up to 23%, the first version failed 2.6% of the peak, all in one datacenter. Its leaders went from 7, 1, 7, 1 to 8, 0, 8, 0 and 11, 0, 5, 0.
Nodes with 10 to 16% stolen had been emptied. Datacenters at 4, 4, 4, 4 failed 0.01%, and one at 5, 5, 0, 6 failed nothing. A node that led seven was past its capacity, and then looked slow itself.

On the same machines with 4 million actors, 0.3.0 failed nothing at the peak, and this version 3.8%. There were two mistakes.

**The kernel's run queue was taken for a shortage of cores.** Nodes logged that a second of computing took 2.7 to 4 s, on machines with a third of their time idle. The likely cause is the time that an idle virtual core takes to wake, which a node with less to do pays more often for each second of work.
The queue now counts only while the cores have no idle time. Stolen time counts as before.

**Cost was divided by a speed that follows latency.** Syncs of 10 to 13 ms, and round trips of 25 to 40, emptied nodes that could carry as much as any, where a write took 48 ms anyway.
Small tests had hidden this: they had either room to spare, or one node that really could carry nothing. Now, once shards are busy:

- A node counts for at least 0.85 of its *capacity*, which is its speed by its pauses, cores and outages, and by having called itself slow. Being late then moves nothing by itself.
- A node is given no more than it would lead if one node were lost. That is 6 of 16 among four.
- A node says when it is *full*: it has refused calls for its own lag in 2 of the last 10 s. It then takes no shard from a node that could carry it, and its neighbours are slower to call themselves slow.

A version between these applied the first rule only after a node had been full, and still counted the run queue. In one run on those machines it failed 0.08% of the peak, and leaders stayed between 2 and 5 but for one node.
With one node of each datacenter then slowed, it failed 6.2% where 0.3.0 had failed 0.8%, mostly in one datacenter at 5, 0, 5, 6. That build differed from 0.3.0 in more than placement, and the cause was not traced.
The last version, with longer turns in the loop, [failed none of the peak, and 0.5% with the slow nodes](first-runs-at-full-size.md#the-same-machines-build-after-build).

On the shared machine, with a quarter of it stolen, the last version took the frozen node's shards to 5, 6, 5, 0 and left them there, and failed 6.5% of 7,000 calls a second. It passed again with the slow link, the flapping node and the stuttering disk.

Two other ways were weighed, and not built. With a floor under all speeds, a frozen node would keep three shards. And the use of its cores does not tell that a node is full: nodes refused calls with a third of theirs idle.

## What is left

- Placement cannot make room, and it learns of a lack of room only from refusals.
- Followers are reordered at one shard a second. Until then a node that has just become slow may still take over from one that stops, and must hand the shard on.
- A node that keeps crashing starts each time with a clean record.
- A shard can go only to the two other nodes that hold it, so a spread may take one more move, of another shard.
