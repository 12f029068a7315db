# What the standby copy costs
<!-- topic: The standby copy -->

The pages on [sending](sending-to-the-standby.md), [replicated calls](replicated-calls.md) and [recovery](recovering-from-a-copy.md) have figures from four cores of a busy machine.
Those misled in both directions. They showed no cost in CPU, because an idle cluster's own cost hid it, and a recovery of 59 s, because the cores were full.
These are from a 32-core AMD EPYC that did nothing else, though its host had other tenants.

## The default copy

`43bbac4a` turned copying on, and differs from its parent in nothing else. The two ran alternately on `peak.json` at scale 0.25, with 3 million actors, 10 s of warm-up and 20 s timed. No run had a failure or a violation.

| Pair | CPU an operation, off; on | p99 overhead, off; on | Seconds that cores waited for the host, off; on |
|---|---|---|---|
| 1 | 203.9; 234.2 µs | 19.6; 34.1 ms | 30; 45 |
| 2 | 200.4; 211.6 µs | 20.2; 21.1 ms | 49; 14 |
| 3 | 185.2; 209.7 µs | 15.4; 19.2 ms | 3; 8 |

The medians differ by 11 µs, which is about what the design had estimated. But the third pair is the only one in which both runs were left alone, and there the copy cost 24 µs, or 13%, and 4 ms at p99. So the target of 10% is not shown.
The lag's p99 was within the bucket of 0.4 s in each run. The nodes' folders grew by 70%. Setting the population up took 25 s longer, which was not looked into.

The same workload ran again at `c96a7fc0`, after the fixes and with residency, alternately with the last release. These runs were quieter, and settle it: the copy costs 26 µs, or 15%, and 4 ms at p99. With copying off nothing has become slower.

| Round | `fd41856e` | Copying off | Copying on |
|---|---|---|---|
| 1 | 191.2 µs; 16.5 ms | 174.9 µs; 14.8 ms | 201.2 µs; 17.8 ms |
| 2 | 168.7 µs; 15.2 ms | 172.5 µs; 14.2 ms | 198.8 µs; 18.7 ms |
| 3 | 186.9 µs; 141.6 ms | 197.4 µs; 31.1 ms | 200.6 µs; 18.7 ms |

In the third round the cores waited 85 s for the host during the new build's two runs. The old build's 141.6 ms was not explained. Where the 26 µs go has not been profiled; the design had estimated 10.

## A write that waits

`experiments/replicated` at `081a35ba`, from eu-west, 40 ms from its standby. Each caller writes again as soon as it is answered. Milliseconds, in three runs.

| | Writes a second | p50 | p99 |
|---|---|---|---|
| Local, 4 callers | 1,500 to 1,700 | 2.2, 2.5, 2.2 | 5.3, 5.6, 4.8 |
| A call that asks, 4 callers | 87 | 45.9, 45.9, 45.8 | 48.6, 51.9, 48.3 |
| The same, 32 callers of one actor | 700 | 45.6, 47.4, 45.7 | 50.4, 53.9, 50.5 |
| The same, 200 callers | 3,700 to 4,000 | 50.1, 53.7, 50.8 | 53.8, 69.7, 55.4 |
| The same, 1,000 callers | 17,000 to 18,200 | 58.9, 57.8, 54.7 | 71.1, 70.1, 65.3 |
| A kind that waits, 4 callers | 87 | 45.5, 46.8, 46.0 | 47.8, 54.2, 49.5 |
| The same, 32 callers of one actor | 350 | 89.9, 94.9, 90.9 | 93.5, 104.0, 96.8 |
| The same, 1,000 callers | 16,800 to 18,200 | 59.4, 54.7, 56.0 | 70.1, 62.0, 64.4 |

Under load the excess over the round trip grows from 6 ms to 15 to 19 at the median. Such a write has three commits in a row, and each probably waits for a batch timer, as a local write does.
A busy actor of a kind that waits pays two round trips, since its host sends no Save until the last is confirmed.

## Recovery

`TestHowLongRecoveryTakes` at `b5804dc7`: 100,000 actors, declared lost 30 s after their home was destroyed.

| Calls meanwhile | All recovered | Median call | Slowest call |
|---|---|---|---|
| Every actor | 11.8, 10.2, 10.4 s | 0.45, 0.40, 0.40 s | 1.4, 1.2, 1.4 s |
| A few | 8.1, 7.8, 9.6 s | 0.32, 0.31, 0.36 s | 0.7, 0.7, 1.1 s |

That is 8,500 to 13,000 actors a second, about the rate at which the same test creates them. Each adoption is a decision among the datacenters, as a create is.

## Where the copy's CPU goes

The nodes were profiled for 40 s of `peak.json` at scale 0.03, with copying on and then off, on four cores of a busy machine. These are microseconds for each Save, summed over all nodes. A Save is 0.275 of an operation.

| | |
|---|---|
| The store's buffers, flushes and compactions, on three replicas | 22 |
| The sender: queueing, merging and acknowledgements | 8.5 |
| The holder, and its idle sweep | 5.5 and 3 |
| Encoding and decoding frames | 3 |

With 8,000 Saves a second from one home, the sender took 3.5 and the holder 2, since their memory stays in the processor's cache. So under load the store is most of the cost, and that goes by the key. A delta had about three: its record, the test actor's counter, and a chunk.

| Change | Verdict |
|---|---|
| Keep a delta's small entries in its record, and write them out only if the next delta leaves them alone (`shard/standby/hold_inline.go`) | Built. It saves one key of three here, and one of two for a counter. The record now holds state, so an answer to a recovery must leave that part out: any datacenter may relay it. |
| Overwrite a cached record in place | Built. Each write had been appended, so a few busy actors turned the cache over, and the others' records were read from the store again. |
| Let a frame that nobody waits for, and its answer, wait up to 20 ms for another write's commit | Built. It saves up to two commits for each frame. |
| Send every 500 or 750 ms, to merge more | Rejected by arithmetic. With a skew of 0.7 over 100,000 actors, about 10% of Saves merge in 250 ms, 13% in 500 and 16% in 750. That would spend all the slack of the promised second for 6% of the keys. |
| Log each frame as one key, and fold the log in after 30 s | Not built. By the same arithmetic it would need about 1.5 keys a Save, against 2.1 now. But every byte is written twice, the leader holds 30 s of deltas in memory, and each election replays them. It is the next step if the rest of an operation gets much cheaper. |

The three changes were not timed one by one: each is smaller than the noise between runs. Together, at `85a11640`, with 150,000 actors of which 100,000 were awake, scale 0.25 and 12 s timed:

| Pair | CPU an operation, off; on | p99 overhead, off; on | p99 of all operations, off; on | Seconds that cores waited for the host, off; on |
|---|---|---|---|---|
| 1 | 191; 200 µs | 48.7; 35.5 ms | 37.6; 22.6 ms | 108; 29 |
| 2 | 164; 189 µs | 15.8; 28.4 ms | 11.6; 16.1 ms | 5; 32 |
| 3 | 166; 170 µs | 16.0; 20.2 ms | 11.6; 12.5 ms | 2; 0 |

In the one pair that was left alone the copy cost 2%, and the medians differ by 14%. These runs also have a twentieth of the earlier ones' actors, and so fewer compactions. So the 10% is still not shown, and p99 still rises.

## A write that waits, again

[Two commits in place of three, and Saves that run ahead](replicated-calls.md#one-commit-and-one-round-trip-less). `experiments/replicated`, with 2 s for each row, ran alternately at `3f65e1a6` and `85a11640`. Milliseconds over the round trip of 40, at p99.

| | Before | After |
|---|---|---|
| A call that asks, 4 callers | 7.0, 6.4, 8.1 | 5.6, 5.0, 4.9 |
| The same, 200 callers | 19.3, 12.7, 13.0 | 9.2, 9.2, 8.5 |
| The same, 1,000 callers | 34.2, 22.6, 22.9 | 14.3, 13.8, 12.0 |
| A kind that waits, 32 callers of one actor | 58.7, 50.3, 52.0 | 9.6, 9.2, 8.7 |
| The same, 1,000 callers of as many | 37.0, 23.4, 16.9 | 16.7, 16.0, 13.7 |

Other work landed between those commits, but a local write took the same 2 ms at both. The fourth row is the gain from Saves that run ahead, and the others that from the commit. A kind is now slower than a call, probably because its receipts are copied too.

## At full size

These are from the profiles of all 20 nodes of `ca6773fd` at the peak, with 40 million actors: 16 s, and about 1.4 million writes. They leave out the holder's three stores and their links, which are the larger part.

| | µs a write | |
|---|---|---|
| The holder reads records that its cache lacks | 7.4 | The cache has room for all that are awake. So we take these for new leaders' first reads, and those of actors that have just woken. They are now made beside the leader, at the same cost. |
| The holder applies deltas | 5.8 | |
| The steady stream | 7.2 | |
| A new leader's scan | 5.6 | [Replaced](restarting-a-stream.md#storing-the-keys-of-each-batch), for 25 to 42 more bytes of log a write. The gain was not measured at this size. |
| The holder's sweep | 5.3 | Each new leader hurries through all of its records. It now reads them [in fewer scans](#with-20-shards-a-node). A saved position and count would end that. Not built. |

**So the targets of 120 µs for a write and 2.5 KB for an operation are missed,** and none of these was built:

| Idea | Most that it could gain, by arithmetic | Why not |
|---|---|---|
| Merge for longer | 3% of the holder's keys for each further 250 ms | With 20 shards a node, a shard's Saves already gather for most of a tick. |
| Fewer commits at the holder | Little | It makes one for every 40 Saves at a full node's load. |
| Leave out the replies that callers have | 500 of a Save's 2,600 bytes: 4.2 KB an operation would be 3.4 | Only a caller knows that it has one. That needs a message from each SDK through the gateway to the leader, and deltas that wait for it. A mistake answers a repeat with an empty reply. |
| Keep brief receipts only in the memory of the holder's leader | The same, and a third of the holder's keys | Whenever that leader had just moved, a recovery would wait 30 s again. |

With no copy at all an operation would still write about 2.1 KB. So 2.5 cannot come from the copy alone.

## With 20 shards a node

An operation then cost 18% more CPU than in 0.3.0, and the copy was suspected. These are shares of the profiles of all 20 nodes at the peak of one run, 464 s of CPU in all.

| | Share | |
|---|---|---|
| Reads of the store beside the leaders | 12.7% | Most follow a leader's move. Copies' records are about a ninth of them, by the time spent in asking for them. |
| The holder applies deltas | 1.5% | |
| The sender, with its answers and its backlog | 2.3% | |
| The holder's sweep | 0.9% | Three fifths of that were the start of each scan, in the store's write buffers. |

**The holder's cache fits.** By arithmetic a node has 130 MB in its fresh shelves, for about 100,000 records of awake actors, which take 40 MB at most. More shards divide both alike. So the misses are a new leader's, and a larger cache would gain nothing.

**The sweep** now reads eight steps' records at once, an eighth as often, while it finds little to do. A pass over 10,240 records takes at most 12 scans, where it took 40. That should save about 0.5% of a node whose leaders move, which was not timed.

To fill the cache from that pass would spare the misses only if the pass came first. After a lost node, 20 shards would then scan at once, and take a core just when it is needed. Not built. Nor is the leaving out of replies, for the reasons above.
