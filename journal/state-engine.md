# What it costs to apply a Save
<!-- topic: Speed -->

All figures are from a very busy 32-core machine (load average 100 to 350), with the data in memory, and most are from one run.
Counts of bytes written differ by up to 10% between runs. CPU times are those of threads, and differences under 15% are noise.

## The problem

In a profile of the peak, inserting into Pebble's memtable was 6% of all CPU, and flushes and compactions as much again. The insertion ran on the store's loop, where a write stall
would stop every heartbeat. What compactions write delays the log's syncs. And a node's files had grown from 1 to 2.8 GiB in 200 s, with no sign of where they would stop.

So we made the package a benchmark of its own. It replays one node's share of `peak.json`: saves, receipts that lapse, wakes, creates and destroys, with values that cannot be compressed,
like the test actor's. After each flush it waits for compactions, so that it cannot look good by running up a debt.

    go test ./internal/store/state -run - -bench Peak -benchtime 1x -scale 0.25 -minutes 15

A Save gives the store 1,134 bytes. "Before" is the same replay through the calls that the package had at bb95dbc.

| | A quarter, 15 minutes: before | after | Full rate, 4 minutes: before | after |
|---|---|---|---|---|
| µs a Save, on the goroutine that applies | 5.9 | **0.8** | 6.0 | **0.9** |
| µs a Save, in the background | 22.7 | **14.1** | 38.5 | **19.4** |
| Bytes written for each byte given | 1.55 | **0.91** | 2.78 | **1.00** |
| Most CPU to apply 32 Saves, ms | 8.1 | 1.1 | 4.3 | 1.9 |
| µs for a binding in setup, in all | 6.4 | 1.9 | 5.6 | 2.0 |
| Bytes for a binding | 37.7 | 40.7 | 38.1 | 40.8 |
| µs for a Get that finds, and one that does not | 44, 13 | 42, 8 | 50, 14 | 64, 16 |
| µs to scan an actor | 97 | **168** | 113 | **221** |
| Syncs for each GiB given | 510 to 740 | 1,040 to 1,540 | 790 | 1,040 |
| Files at the end, MiB | 1,600 | 1,870 | 3,800 | 4,610 |
| Largest memory, with a cache of 256, MiB | 430 | 550 | 330 | 460 |

The runs at full rate had a tenth of the bindings, and "after" there had blobs from 64 bytes. So a wake pays about 0.1 ms, for a Save that costs half. There are about 40 Saves to a wake.

## Applying

`Apply` copies a batch to its shard's buffer. A flush, on the bulk lane, sorts one buffer and gives it to Pebble with its mark, as a batch so large that it bypasses the memtable.
Readers merge the buffers with Pebble. Ingesting a table was ruled out by reading Pebble: it refuses tables that point into blobs. Three buffers were built.

| Buffer | µs a Save to apply | |
|---|---|---|
| A B-tree with no pointers, and a key's first 8 bytes in each item | 6.8 | No better than the memtable. An actor's keys tie on those bytes, and we think each tie was a cache miss. |
| A list, hashed when first read | 0.75 | The first Get of each second paid for it, about 4 ms over twelve shards. |
| **A list, with all but actors' state hashed at once** | 0.8 | A scan, or a Get of state, walks the runs of keys that start alike. |

Sorting with a plain comparison of keys was then 18% of the benchmark's CPU. Sorting numbers, and fetching keys only for ties, made it 10%.

We had hoped that overwrites would cancel in the buffer. Few do: a receipt lives for 30 s, and a shard's buffer for about 6 at full rate. Twice the memory took 0.86 bytes written to 0.79, with more debt left over. It was not kept,
since the log and the time to restart grow with it.

## When the disk cannot keep up

At 64 MiB in all, the fullest buffers are flushed. At 80 the pacing stops. At 128 a follower drops appends, which Raft sends again, and a leader holds proposals back.
Its caller sees commits that do not come back, which is what already makes a term `Congested`. The loop itself never waits.

## A warning that was always on

[On separate machines](full-size.md#the-third-attempt), each node logged `compactions are behind: writes wait` once or twice a second, though commits took 4 ms throughout.
Pebble was told to stop writes when 6 MiB waited to be flushed. At the peak one batch is more than that, so `AsyncFlush` stalled behind the very batch that it was to flush.

That cost no time, since `Flush` waits for the batch anyway. But it waited inside Pebble, where it could not hear that the node was stopping, so **a busy node with a full disk would not have stopped**.
The test of that had flushed one key. Two tests now flush 16 MiB: one saw the warning, and the other hung. The limit is now out of reach, and the warning is left to mean too many files in level 0.

## Compactions

At a quarter, for 10 or 15 minutes. Each row adds to the one before. The first three had bindings' keys in order, which was a mistake in the replay.

| | Bytes written for each given |
|---|---|
| One shard at a time, with the old options | 1.30 |
| A table may point into 1,000 blobs, not 32 | 1.21 |
| Level 0 is compacted at 8 layers, not 4 | 0.96 |
| No compactions for tombstones | 0.99, from another run of 10 minutes |
| Tables end where a shard's actor state ends | 0.86 |
| Blobs from 64 bytes, not 200 | 0.82 |

The cut mattered because a table that held both state and bindings dragged all of the shard's bindings through each of its compactions. It is why `kv.Bulk` exists.
Level 0 is why scans are slower: at 4 layers a scan took 149 µs against 195, and 0.99 bytes were written against 0.85.

Not kept:

- **No compactions for tombstones.** With the cut, they cost 0.04 bytes, and took a Get that misses from 15 µs to 8.5. They are back.
- **Blobs from 64 bytes.** It is 128, because the tests of corruption look for their value in a table.
- **A limit of 1,000 blobs.** It is 256, since each is a file. Thirty minutes at a small scale wrote about 5% more with 64.
- **A filter on the actor's ID,** by `Comparer.Split`. A scan fell only from 187 µs to 166, and every disk would have had to be rewritten.
- **No compression:** 7% less CPU, and 9% more bytes. **Blocks of 16 KiB, tables of 2 or 32 MiB, 16 layers in level 0:** nothing better, and most had something worse.

Pebble writes 4 KiB at a time. Those writes are now joined into 256 KiB. In memory that made no clear difference, but on ext4 `dd` spends a quarter of the system time that way.

The pacing stays, and is still not proved. A throwaway test timed syncs on the real disk beside 10 s of the replay at 0.4. Paced, their p99.9 was 5.7 and 6.1 ms; unpaced, 7.3 and 9.3.

## Where the growth stops

Space is won back when half of the blobs' bytes are dead. With the old options, 30 minutes at a quarter stayed between 1,460 and 1,660 MiB from the fifth minute on.
With the new, 15 minutes went between 1,470 and 1,870, and Pebble's estimate of its debt between 470 and 1,290 MiB, since it counts level 0, which now fills further before it is emptied.
At a scale of 0.04, with every size shrunk, 30 minutes stayed between 220 and 240 MiB, and memory levelled off. Its flushes were tiny and dear:
background CPU rose from 33 µs a Save to about 45 by the twentieth minute, and stayed there. Full size has not been run for long enough to see it level.

## The unkind cases

| | Before | After |
|---|---|---|
| Payloads of 64 KB (`-scale 0.004 -payload 65536 -minutes 2`): µs to apply, µs behind, bytes written | 228, 1,319, 1.24 | 56, 959, 1.01 |
| 96 shards on the node, not 12: the same | 8.7, 17.6, 1.18 | 1.3, 14.1, 0.82 |
| 96 shards: syncs for each GiB | 440 | **4,150** |
| One destroy to six Saves: µs to apply, µs for a Get that misses | | 1.8, 13 |

A range is now always deleted by a range tombstone. The cliff in [store-log.md](store-log.md) came from their being added to a memtable one by one, and a flush adds them all at once.

A snapshot of 289 MiB (`-bench Snapshot`) took 54 µs to capture, 5.9 s to read and write, and 1 ms to install.
