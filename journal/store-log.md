# The store: a log of its own, and what a batch costs
<!-- topic: The protocol -->

All figures are from a busy 32-core machine (load average up to 39) with one shared ext4 disk.
Differences under 25% are noise.

## The log

Raft's entries are written once, almost never read, and dropped in order. A second Pebble would put
each through a WAL, a memtable and at least one table. So `internal/store/raftlog` is a row of segment files
that all shards share, with one checksummed frame for each fsync. It was later
[measured against Pebble](#against-pebble), and kept.

How a frame reaches the disk was measured. One 4 KiB write and an `fdatasync`, in µs, three runs of
`go test -run - -bench Sync -benchtime 2000x ./internal/store/raftlog`:

| | | | |
|---|---|---|---|
| Append | 531 | 980 | 551 |
| Append to space reserved with `fallocate` | 463 | 467 | 667 |
| Overwrite zeros written 256 KiB ahead (kept) | 328 | 305 | 613 |

Overwriting won two runs clearly, and the third was noise. Old segments are reused, which gets the same without the zeros.

Each frame starts on its own 4 KiB block. A write then never touches a block that was already acknowledged, and
a reader can look for frames beyond a bad one. If it finds any, the log is corrupt; if not, the tail was torn.
Damage to the very last frame looks like a tear. That makes it an old disk, which the rejoin rule covers.

## Against Pebble

`experiments/logs` has the plain alternative: one synced batch for all groups, and range deletions to trim. It is tuned for a log, with no compression, entries in blob files, and late compactions.
With a memtable of 512 MiB most entries are trimmed before they are flushed, at the price of up to 1 GiB of memory. Small entries are 0.3 to 1.5 KB, and large ones 5 to 50 KB.

`go run ./experiments/logs -for 10s`, once, with a load average of 100 to 200:

| Traffic | Log | MB/s | Syncs/s | CPU, ms per MB | CPU, µs per sync | Sync p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| small | segments | 4 | 1414 | 73.2 | 207 | 0.51 | 3.7 |
| small | pebble, 64 MiB | 4 | 850 | 85.8 | 404 | 0.60 | 8.3 |
| small | pebble, 512 MiB | 4 | 646 | 82.6 | 512 | 1.21 | 5.9 |
| large-20 | segments | 20 | 563 | 12.6 | 448 | 0.71 | 5.0 |
| large-20 | pebble, 64 MiB | 20 | 526 | 16.5 | 628 | 0.79 | 6.3 |
| large-20 | pebble, 512 MiB | 20 | 295 | 12.2 | 831 | 1.96 | 19.6 |
| large-100 | segments | 100 | 599 | 3.0 | 505 | 0.90 | 12.6 |
| large-100 | pebble, 64 MiB | 100 | 569 | 6.4 | 1122 | 1.29 | 7.7 |
| large-100 | pebble, 512 MiB | 100 | 394 | 5.1 | 1289 | 2.05 | 8.5 |
| lagging-50 | segments | 50 | 787 | 6.2 | 394 | 0.65 | 5.7 |
| lagging-50 | pebble, 64 MiB | 50 | 518 | 9.6 | 929 | 0.87 | 8.6 |
| lagging-50 | pebble, 512 MiB | 50 | 504 | 9.8 | 968 | 1.45 | 6.8 |

With large entries at 50 to 100 MB/s, the segments took a half to two thirds of Pebble's CPU for each MB, while syncing more often. At lower rates the cost is that of the syncs, and the difference is within the noise.
Their median sync was the shortest in every row. The p99s are noise here. So the segments stay.

The benchmark also reports the bytes written to the device, which other work swamped in this run. Our first version read the count that Linux keeps for the process, and it said that the segments wrote 119 bytes for each byte of small entries.
The device's own count was far lower, even with the other work in it. Linux seems to charge a whole large page of its cache when one block of it is overwritten.

## A batch

`GOMAXPROCS=4 go test -run - -bench Commit -benchtime 1s ./internal/store`, twice. Three stores in one process,
with real disks and no network or TLS, and 200-byte values under random keys. The CPU is that of all three.

| Shards, batches in flight on each, writes in a batch | Batches/s | CPU per batch, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 1, 1, 1 | 1,100-1,200 | 903-950 | 0.7-0.8 | 2.1-2.6 |
| 16, 1, 1 | 9,000-9,400 | 201-206 | 1.4-1.5 | 4.7-4.8 |
| 16, 4, 1 | 27,000 | 82-93 | 1.9-2.0 | 6.7-6.8 |
| 16, 4, 16 | 8,600-9,100 | 310-320 (20 a write) | 6.2-6.5 | 15-19 |

The cost follows batching, so the caller should batch. In the second row's profile, writing and syncing the log is 22%,
Pebble's memtable 16%, and Raft's `Step` and `Ready` 20%. Most of the 171 allocations are inside Raft, whose
messages now hold a pointer for each field. Three idle stores of 16 shards took 3.3% of one core together (`-bench Idle`).

Raft sends an empty append after each commit, only to spread the commit index. The store drops those:
the next append or heartbeat carries the index, and nobody waits for a follower to apply.

## Reads, and a cliff

`go test -run - -bench Read ./internal/store/state`, on a million keys: a hit takes 16 µs, a miss 3.9 µs, and a
scan of four keys 21 µs.

Erasing an actor's state is a `DeleteRange`. At first that became a Pebble range tombstone, and over 10,000 of them
an erase followed by a read averaged **2,066 µs**, because Pebble fragments all of a memtable's range tombstones again after each new one.
Now the first 64 keys of a range are deleted one by one, and only the rest by a tombstone: **70 µs**.
