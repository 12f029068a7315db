# From a Save to the disk: bursts and syncs, more than bytes
<!-- topic: Speed -->

One machine carried [only a quarter of the peak](speed-work-timed.md) within 25 ms of p99 overhead. At half of it the disk took 550 MB/s, so we set out to store far fewer bytes.
**That was the wrong guess.** The tail came from work that all shards did at the same instant, and from the number of syncs. No stored format has changed.

Figures are from a 32-core virtual machine that did nothing else, with `peak.json` at scale 0.5, unless they say otherwise. A create's times are above the network's minimum.

## What a Save writes

These are counts from a running cluster, for each Save on one replica of its home and one of its standby. There are three of each, and a Save is 0.275 of an operation.

| In the log | Keys | Bytes |
|---|---|---|
| The actor's entries: a counter, and 1.3 chunks | 2.29 | 646 |
| Its receipt, which is mostly the reply | 1 | 553 |
| Its number | 1 | 40 |
| The copy's entries | 1.24 | 533 |
| The copy's record | 0.88 | 150 |
| The batch's beat, placements, and the directory | up to 1.5 | up to 90 |
| **In all** | **6.4 to 7.9** | **2,010** |

| Beside that | Keys | Bytes |
|---|---|---|
| Padding of the log's frames | | 120 |
| Zeros for new segments, while the log grows | | 1,100 to 1,600 |
| Flushes and compactions, with 125,000 to 200,000 actors awake | 3.1 flushed | 860 to 1,100 |

Payloads and replies cannot be compressed, and are about 1,550 of the 2,010 bytes. **So no encoding can save more than a quarter of the log.** The peak needs at least 420 MB/s of it, and has 540.
The cluster made 8,000 syncs and 27,000 commits a second. That is 17 Saves in a sync, and only 1.7 in a commit.

## What the disk can do

Fifteen writers each synced whatever had arrived, for 1.5 s, at most once a millisecond unless the row says otherwise. The wait is from a byte's arrival until it is durable. Each row is one run.

| Log, and tables beside it, MB/s | Syncs a second | Cores | Wait, p50; p99, ms |
|---|---|---|---|
| 50, as often as possible | 26,500 | 1.9 | 0.8; 1.7 |
| 300, over old blocks | 13,300 | 1.7 | 1.1; 2.2 |
| The same with direct I/O | 13,400 | 1.5 | 1.1; 2.1 |
| 300, into new blocks | 10,700 | 1.7 | 2.0; 4.2 |
| The same with direct I/O | 11,800 | 1.5 | 1.7; 4.1 |
| 300, and 250 in pieces of 1 MiB | 12,900 | 2.5 | 1.2; 3.7 |
| The same in pieces of 256 KiB | 13,300 | 2.3 | 1.1; 2.5 |
| 600 and 400, which is the peak | 8,600 | 3.0 | 2.5; 7.8 |
| The same, all with direct I/O from huge pages | 12,200 | 1.6 | 1.4; 4.4 |
| 2,000 in that way, as often as possible | 11,800 | 1.1 | 1.9; 6.6 |

So waiting for the disk alone takes 0.8 to 1.1 ms when fifteen nodes share it. **A durable write in 1.5 ms would leave about 60 µs for each of its eight hops.**

## What was kept

To try many things in little time, one run of 100 s changed a setting every 6 s. Such a figure is one period of about 1,500 creates, and the run drifts, so take it as a hint. Two periods with the same setting had a p99 of 31 and 33 ms.

| Change | Its own gain |
|---|---|
| **A scan sorts only the records that it reaches** (`store/state/sort.go: cutMany`). A table of records has a run for each write, and a page of 256 sorted them all. | 2.4 ms on the leader's thread, not 10.9 (`BenchmarkAPageOfRecords`, busy machine). |
| **Records stay out of blobs.** A copy's record is just over the size at which Pebble moves a value there, so a scan read a block for each. | Not timed alone. With only the row above, such a scan still took 4 to 7 ms in the cluster. |
| **The sweep of copies rests between steps,** and not between passes. Every shard used to scan four times a second, at the same instants, for 12 s in each minute. | Periods with a sweep had a p99 of 39 to 46 ms, and the next ones 31 to 35. It took 0.4 of a core meanwhile. |
| **Copies leave once 64 KiB have gathered,** not 256 KiB or a tick. An actor that has a delta in flight goes on merging its Saves. | Periods with 256 and with 24 KiB had 113 and 56 ms, while the disk was slow. |
| **While cores are short, syncs are 3 ms apart,** unless a vote or a decision waits (`store/gather.go`). | 5,500 syncs a second, not 9,700, and 0.3 of a core. An ordinary commit takes 4.0 ms, not 3.4, yet calls and creates were no slower. |
| **Meanwhile a shard has one ordinary batch in flight,** not four. | 16,500 commits a second, not 28,200. Alone it gained no time. With the row above, a create took 15.3 ms at p50 and 29 at p99, against 18.5 and 41, for 0.9 of a core less. |
| **A log of over 14 MB/s writes no zeros ahead of itself.** | 150 MB/s less while the log grows, and up to 350 with `agents.json`. Syncs were no slower. That is ext4 without a journal: with one, they may be. |
| **The log is written with direct I/O.** | A sync takes 0.8 ms, not 0.9, and each node leaves up to 768 MiB more of the kernel's cache to its tables. A restart and a follower that catches up now read the log from the disk. |
| **Tables go to the disk in pieces of 256 KiB.** They were paced into the kernel's cache, and Pebble kept over a MiB back until its sync. | Only as in the disk's table above. |
| **A flush's batch has only the room that it needs.** | The replay allocates 7.8 GB, not 8.7, in the same time. |
| **Buffers' pages are reused,** unless a scan or a cursor may still read them. | 5.6 GB, and 1.25 µs to apply a Save, not 1.38 (busy machine). |
| **A cached copy's record is overwritten if the new one fits.** It had to have the same length. | Not timed. Reading those records from the store had grown to 0.37 of a core after 90 s. |

The replay is `go test ./internal/store/state -run - -bench Peak -benchtime 1x -benchmem -scale 0.5 -minutes 2 -cut 20 -buffers 256`.

Direct I/O has a trap. Linux does not promise that its cache stays right if it reads ahead while the same blocks are written directly. We never saw that, but it could hide the last frames from a restart.
So a restart drops the cache of each segment first, and so does a read that fails its checksum, before it tries once more.

## The stall of `agents.json`

It is the disk. At scale 0.25 the logs take 420 MB/s, the tables 240, and the zeros took up to 350 more. For 15 s the p99 of creates was 18 to 27 ms.
Then a sync went from 1 ms to between 21 and 27 at p50, and stayed there. Cores fell idle, and leaders' turns stayed under 4 ms.
We believe that the virtual disk takes some 15 GB into its host's memory, and then only what the real one can. So the rates in the table above are for bursts, and **the peak's 900 MB/s would not last on this disk either**.
Three quarters of those bytes are payloads, on six replicas.

## What lost

| Idea | Result |
|---|---|
| Ordinary commits on a grid of 3 ms | 16,000 commits a second, but as many syncs as before, since a follower's entries come a hop after its own. 125 µs an operation, against 126. |
| Pacing the zeros, 128 KiB at a time | 54 ms at p99, against 38 with none. |
| Three or four processors for each node | No gain. Idle, one processor took the nodes from 0.48 cores to 0.42 (busy machine). |
| No garbage collection, to find what it costs | Worse: over 100 ms at p99. We blame the faults on new memory. |
| Blocks of 32 KiB, or no compression of keys, in level 0 | 13.6 and 13.9 µs a Save in the replay, against 14.1. |
| Pebble's own `Get`, which stops at the first level that has the key | A hit takes 35 µs, not 39, and a miss 16, not 9. |

## Not built

Flushes and compactions cost 14 µs a Save on each replica, or 12 µs of an operation's 125. Each of these would need a new layout. The gains are estimates.

| Idea | Would save |
|---|---|
| Keys that share their prefix in a batch | 4% of the log |
| The Save's number without a key of its own | An eighth of the flushed keys: 1.5 µs an operation |
| One key for all the receipts that an actor gets between two flushes | As much again |
| Brief receipts that never reach Pebble | Half of the flushed bytes, and about 4 µs. But they last for 30 s of their actor's waking time, and at the peak a buffer lasts 14 s. |
| Tables that point into the log | Most of the flushed bytes, and about 4 µs. The log would need its own collection of garbage, and snapshots, salvage and scrubbing would have to know of it. |

The last is the only one that would bring the peak within this disk's lasting rate. But cores run out first.

**With no syncs at all, a create still took 13.4 ms at p50 and 27 at p99,** against 16 and 32. The rest is its eleven hops between busy processes.

## Not timed

The changes were not run three times each against the build before them.
Idle, on a busy machine, the nodes used 1.04 cores with 120 shards and 0.48 with 12. Nothing here makes idling cheaper.

## Many shards and the standby, under steal

At `cdf92859`, `docs/measure.sh load 0.25` ran with each of these flags in turn, three times, on 32 cores whose host was busy. No run had a failure or a violation.

| Runs 1, 2, 3 | CPU an operation, µs | p99 overhead, ms | Steal, s |
|---|---|---|---|
| `--shards 120 --standby on` | 175, 205, 205 | 640, 68, 69 | 495, 358, 214 |
| `--shards 12 --standby on` | 147, 173, 179 | 296, 75, 45 | 470, 255, 204 |
| `--shards 12 --standby off` | 161, 168, 170 | 104, 46, 34 | 378, 214, 183 |

By the medians, 120 shards cost 18% more than 12, against a target of 15%. The standby cost 3%, which is less than the spread, and its p99 was higher in every pair.
Neither settles its question. An operation costs less when cores are short, and steal fell from each run to the next, which understates both costs in CPU and overstates them in latency.
