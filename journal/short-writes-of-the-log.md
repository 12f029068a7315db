# Keeping each write of the log short
<!-- topic: Speed -->

## The problem

All of a node's shards share one log and one sync. So a vote, a lease or a small Save waits for the write that is under way, and then for its own. Each held all that every shard had to propose:
up to 4 MiB for each shard, and so more with more shards. We found that by reading, and a test in the store's simulator then showed it.

## The options

| | |
|---|---|
| A second log for votes and small entries | A shard's entries must stay in order, so only votes could use it. It is a new format, and a second sync. |
| Queues before the log, by class | An entry's place is fixed when it is recorded, and a hard state must not pass its shard's entries. That is the code on which every promise rests. |
| **Large batches wait before Raft** (kept) | A node proposes about 2 MiB of batches of over 128 KiB for each write, and their shards take turns. Nothing is reordered after that (`store/flow.go: hasRoomInWrite`). |

A write thus has about 2 MiB and one batch from each node that leads some of its shards, and all the small batches. In `TestASmallBatchPassesOtherShardsLargeOnes`, a small batch commits within three such writes while twelve shards write all that they may.

## Measured

This and [the store's budget](background-budget.md#the-store) ran together, in turn with the build before them, on four cores of a busy machine with a real disk. No call failed. **They show neither a gain nor a loss,** and the load was too light to fill a write often.

| p99 overhead, ms | Before | After |
|---|---|---|
| 500 calls a second of 64 KB, for 4 s | 138, 103, 52 | 85, 60, 161 |
| `big-states.json` with 75 actors awake, for 12 s | 295, 349 | 648, 226 |

## What it does not do

One batch may still be 14 MiB. A lease still waits behind its own shard's batches. And a follower whose disk is slower than its leaders' still gathers up to 2 MiB for each shard.
