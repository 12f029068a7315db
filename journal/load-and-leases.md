# Load, leases and the moves of leaders
<!-- topic: Speed -->

Several bouts of trouble at full size were traced from their logs, metrics and profiles. The gains below are from models and from one machine.
In the next run on 35 machines, with a fifth of their time stolen, no lease lapsed and nothing failed over. That had a lighter load than the one on 80 nodes, which was not run again.

## Flushes that stopped every commit

`nine.json` ran on 80 nodes with 3% of their time stolen. Load alone failed shards over, three times in the run and 56 times in its setup, and the failover lease lapsed 884 times.
The node that lost two of the three had 1.64 GB in its write buffers, where the store takes nothing from 1.61 on. In 8 s it made 176 syncs of 8 ms, and a fifth of its commits took over a second. Every node of its datacenter was past the mark at which writes are slowed.

That slowing never acted. Its least pace was an eighth of the buffers each second from each leader, or 100 MB/s, and that node's flushes wrote about 40. So a node went at full speed until it was full, and then took nothing for a whole flush, of about 3 s. A lease lasts 2.8.
With the small buffers of tests, the same formula is about right.

The pace now follows the measured rate of flushes (`store/intake.go`). `BenchmarkFlood` writes 1.4 GB to one store with 512 MiB of buffers and slow tables, on four cores of a busy machine:

| Two runs each | The longest commit, s | The median, ms | In all, s |
|---|---|---|---|
| Paced by the buffers' size | 2.9, 2.7 | 4 | 22, 24 |
| By the rate of flushes | **0.20, 0.17** | 11 | 33, 33 |

**It costs room for bursts.** With one leader the buffers now settle a fifth of the way from the mark to full, so the run ends with less in them, and takes longer. It adds no capacity.

The third failover began with a handover that took 4.7 s and four terms. Its successor's store was not seen, but was probably as far behind. A leader's own flushes hold up all its commits, and a follower's need not. So a shard is no longer handed to a node that is paced harder than its leader.

## Creates that nothing slowed

In a setup on 35 machines, eight shards failed over. Each had the same two followers, which had lost 37 and 62% of their time, and their leaders' commits grew steadily to 9 s. Other datacenters create at the pace of their quickest majority, and a leader took their claims until it had 16 MB in flight.
That bound is for one shard, and thirty shared those followers.

A leader now drops other datacenters' new keys while its commits queue, as one with a full disk does, and pulls them later. In a model whose store takes 100 KB/s, beside 1,000 creates a second:

| | Its commits | Its lease |
|---|---|---|
| Before | 4.8 s and growing | Lost after 3.5 s |
| Dropping them once the oldest write is 0.4 s old | 2.0 s | Lost after 4.5 s |
| Once more is queued than committed in the last 0.5 s | 3.4 s | Lost after 6.5 s |
| And background work waits too | **1.5 s** | Kept |

By the time that a write is old, a flood has put several times as much behind it. And what is dropped comes back by the feed, which is background work, and could queue half a megabyte.

## A node that was back, and led nothing

One node was killed beside three slow ones, and 826,000 calls failed. **The guess was that the memory of trouble held it out. It did not:** a restart clears that. There were three other causes.

| Cause | Now |
|---|---|
| It got no shard back until it had caught up with all 60. Half had caught up 7 s after its start, and the rest were sent by a node with no core to spare. It got 13 back after 18 s, and 11 after 24. | A node that is refusing calls hands back each shard 3 s after that one has caught up. |
| A voter that is catching up is a learner too, and the balancer took it for a move. To even that out it moved at least five replicas, by snapshots, and one of those held back the last 11 shards. | It counts as no move. |
| No leader moved while any replica was filling, which was until the end of the run. | While a node refuses calls, they do. |

The other node that seemed held out, in the first run with 80 shards, began to get its shards back 9 s after its freezes ended. That is the window of its measures, and was left alone.

## Moves that cost more than they gained

A busy shard's new leader rereads the records of each actor that is called, for a second or two of computing in all. The run on 80 nodes had 1,054 changes of leader in two minutes.
A move had to gain a tenth of a node's traffic. But at 20 shards a node, half of a shard's cost is its fixed part, so the margin had fallen to about 5%, which stolen time crosses every few seconds.

It must now gain a fifth of the node's load, unless that node refuses calls. Finer moves get one round in 15 s, so a lasting difference is still evened out. In a model whose speeds are drawn from 0.8 to 1 every 3 s, 19 leaders moved in two minutes, where 108 had.

## What a handover costs

A node gave up its 18 leaders at once, and calls waited up to 2.4 s. **The handover took 70 ms.** That node's disk had stalled for over a second, and it takes half a second to notice. When the 18 went back 4 s later, the slowest call in a thousand took 0.64 s, as it did with no move.

| On one machine | The slowest call, ms |
|---|---|
| Four shards of 875 calls a second go to cold leaders, as their node stops; they go back | 90; 203 |
| A disk stalls for 2.5 s under 20 shards, reads and all; they go back | 533; 34 |
| It stalls for 1.4 s under 750 calls a second for each shard, with round trips of 16 ms; they go back | 626; 302 |

**About a thousand calls that were sent after the stall had ended waited 1 to 2.4 s, and that was not reproduced.** They were of that datacenter's callers, whatever their home, and as many as one shard has. That fits a gateway whose limit had been cut to its floor, since its queue then drains in ten round trips. It is a guess.

## Slow gateways

In another run the slowest 1% of calls waited 560 ms in the gateways of two slow nodes. Clients do not linger there: they follow each shard's leader at once. That wait was the queue for admission to a leader which was behind, and any other gateway would have kept the same one.
Three of that datacenter's four nodes had 25 to 55% of their time stolen, and a fifth of its cores were idle. The worst was given seven more shards, because it was no worse than twice the median, and then refused most of the calls that failed.

In a later run two nodes refused calls for 6 and 12 s while the good ones each led 31 shards, which was their bound. The bound now gives way to a node that refuses calls. In the model, leaders go from 17, 32, 31, 0 to 8, 36, 36, 0. That was not timed.

## The checks of uneven machines

These compare `23b5464d` with `58ce7869`, which has other changes too. They ran three times in turn on a machine of 32 cores, seven clusters at a time (`experiments/uneven.sh`).

| `uneven-steady.json`, 16 shards | Stolen, % | Failed from 8 s on, of 440,000 | Leaders that moved twice |
|---|---|---|---|
| Before: 8 runs | 0 | 1,200 to 27,000 | 1 to 8 |
| Before: 4 runs | 25 | 170,000 to 299,000 | 2 to 12 |
| After: 8 runs | 0 to 1 | 3,600 to 38,000 | 2 to 6 |
| After: 4 runs | 7 | 44,000 to 59,000 | 5 to 9 |

**The aim, of no failure and no leader moved twice, is missed in all twelve.** The three nodes that are left have 0.51 of a core for 11,000 calls a second, which is about what those cost. A node that has spent its share is stopped, and so looks paused, and its shards move.
On four cores of another machine, with nothing stolen, one run met the aim. Two that shared those cores failed 9,700 and 14,400 calls.

**A node's return showed no gain.** With 80 shards and 0.18 of a core each, one node was dead for 10 s. From its return on, 65,000 and 84,000 calls failed before, and 75,000 and 96,000 after, in the runs with under 2% stolen.
That workload is a poor test: the returning node has no more of a core to catch up with than the others have to serve, and a run with 0.15 refused calls with all four up.

Awake actors were called beside wakes of a million sleepers, on three nodes and eight cores, with the files dropped from the page cache each second:

| Wakes offered a second | 1 | 5,000 | 40,000 |
|---|---|---|---|
| Their p99 before, ms | 3.4, 3.5, 3.5 | 5.2, 5.8, 5.2 | 54, 98, 119 |
| After | 3.2, 3.5, 3.7 | 5.2, 6.1, 5.5 | **365, 224, 365** |

**The aim of twice the usual is met at 5,000, and missed by far at the limit.** The cores were that limit, and not the disk: a wake fetched about 1 KiB.
**The later build was worse there in all three.** The new pace was the suspect. But the buffers were under its mark throughout the wakes of one traced run, and on four busy cores it gave 138 and 247 ms, against 66 and 152 with the old pace and 444 on `23b5464d`.

**A second look did not show that gap, and is too small to rule it out.** Each build ran once, alone on a machine of 32 cores and pinned to eight, at 40,000 wakes a second. With the files cached and then evicted, the p99 was 89 and 80 ms on `23b5464d`, 80 and 89 on `58ce7869`, and 54 and 119 on `6829807f`.
That last gave 138 and 272 when its leaders left records in memory to the readers, so that change was not made. With no records kept it gave 77 and 60. More runs were planned, but their ports clashed.
**A neighbour mattered more than the build.** Side by side, on eight cores each, `23b5464d` gave 286 and 247, and `6829807f` gave 402 and 259, with 33,000 and 36,000 woken a second against 38,000 and 40,000. This rate is at the cores' limit, where a little less speed makes a far longer queue.

The scripts for a blocked log, large replies, a move on a narrow link, a slow link, a deaf leader and a flapping node all passed, once each, and so did three variations.

## What lost

**Counting a node as slower while it refuses calls** (`experiments/variants/full-is-slower.patch`), which was meant for that case. [A rule like it](enough-shards.md#what-lost) had lost before, and this one has no memory and keeps the bound on what a node may lead.
Three nodes of four had 0.15 of a core and froze for 30% of the time. In two pairs of runs, side by side, it failed 161,000 calls against 134,000, and 118,000 against 127,000. It gave the good node 13 shards of 40, which was then the bound. It was not tried again without that.

## What is left

- **Most of a datacenter's machines being bad at once.** Speed is relative to the median node, so the one good machine is given no more than its share.
- **A disk whose sync takes 12 ms, beside others' 3, makes its node slow,** and it gives away all its shards. A flood of creates does that to several nodes, which is much of the 240 to 450 moves of a setup.
- **Flushes are the limit of writes** on such machines.
- A home whose commits take 3 s [still fails over](bugs/flood-of-creates-caused-a-failover.md).
