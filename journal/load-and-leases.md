# Load, leases and the moves of leaders
<!-- topic: Speed -->

Five bouts of trouble at full size were traced from their logs, metrics and profiles. The gains below are from models and from one machine.

## Flushes that stopped every commit

`nine.json` ran on 80 nodes with 3% of their time stolen. Load alone failed shards over, three times in the run and dozens of times in its setup, and the failover lease lapsed 884 times.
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

## What lost

**Counting a node as slower while it refuses calls** (`experiments/variants/full-is-slower.patch`), which was meant for that case. [A rule like it](enough-shards.md#what-lost) had lost before, and this one has no memory and keeps the bound on what a node may lead.
Three nodes of four had 0.15 of a core and froze for 30% of the time. In two pairs of runs, side by side, it failed 161,000 calls against 134,000, and 118,000 against 127,000. It gave the good node 13 shards of 40, which is the bound, and that is not enough to matter.

## What is left

- **Most of a datacenter's machines being bad at once.** Speed is relative to the median node, and a node may lead no more than it would if one were lost.
- **A disk whose sync takes 12 ms, beside others' 3, makes its node slow,** and it gives away all its shards. A flood of creates does that to several nodes, which is much of the 240 to 450 moves of a setup.
- **Flushes are the limit of writes** on such machines.
- A home whose commits take 3 s [still fails over](bugs/flood-of-creates-caused-a-failover.md).
