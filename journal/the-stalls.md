# The stalls are the disk
<!-- topic: Speed -->

**The question.** A ramp of the peak's mix, from 0.25 to 0.75 of its rate with 500,000 actors awake, stalled some 20 s in on one kind of machine, and was calm again under more load.
[An earlier page](what-a-sync-costs.md) had met 12 s of the same, and found no cause. Was it the disk, the first touch of memory, the collector, or a lock?

**The answer.** The virtual disk. It takes about 9 GB of *different* blocks at any rate, and after that only 450 MB/s, with syncs of 30 ms. With the nodes' folders in memory the ramp has no stall, and no failure.

All figures are from a 32-core virtual machine (AMD EPYC) that did nothing else, one run each, with the nodes of 0.3.0 all but unchanged. Four times a second a script read `/proc/stat`,
`/proc/diskstats`, `/proc/vmstat`, and the kernel function in which each blocked thread waited. `iostat -x 3` beside the benchmark shows as much.

## The ramp, with and without a disk

| Seconds | Scale | Disk: MB/s | A write, ms | Threads blocked | p99 overhead, worst second | Failed | In memory: p99 | Failed |
|---|---|---|---|---|---|---|---|---|
| 0 to 18 | 0.25 | 325 | 0.2 | 7 | 17 | 0 | 14 | 0 |
| 18 to 24 | 0.35 | 415 | 0.2 | 5 | 20 | 0 | 15 | 0 |
| **24 to 33** | 0.35, 0.45 | 440 | **2.3 to 6.0** | 14 | **451** | 0 | 31 | 0 |
| 33 to 45 | 0.45, 0.55 | 590 | 0.2 | 3 | 189 | 0 | 39 | 0 |
| **48 to 66** | 0.65, 0.75 | 480 | **11 to 18** | 22 | failed | **918,000** | 751 | **0** |
| 72 to 81 | 0.25 | 565 | 0.2 | 2 | 76 | 0 | 25 | 0 |

Each stall begins and ends with the disk's latency. Steal was under 0.1 cores, and 3 to 7 cores were idle. On another such machine the latency rose at 45 s, and the first failures came with it.
The blocked threads were in `__iomap_dio_rw`, `submit_bio_wait` and `__sync_dirty_buffer`, which are a direct write, a flush of the disk's cache, and a write of an inode.

| | On the disk | In memory |
|---|---|---|
| p99 overhead at 0.25, 0.35, 0.45, 0.55, ms | 18, 173, 456, 871 | 13, 17, 26, 35 |
| The most answered in a second, over three | 188,000 | 234,000 |
| CPU for an operation, µs | 157 | 143 |

**Wrong guesses.** The first touch of memory: a burst of 74,000 faults a second left the p99 at 11 ms. The collector, or a lock: those would stall in memory too.

## The disk with no Berth

`experiments/diskrate` has 15 writers that append with direct I/O and sync every 3 ms.

| MB/s offered | Size of the files that it goes round | What happened |
|---|---|---|
| 1,500 | 1.5 GB | 36 GB with no stall. A sync took 1.6 ms |
| 600 | 1.5 GB | 27 GB with no stall. 1.4 ms |
| 600 | 10 GB | Stalls of 3 s at 9 GB and at 31 GB |
| 600 | Always new blocks | 1.5 ms until 9 GB. **Then 450 MB/s and 32 ms, for 38 s.** Then 1.5 ms again |
| 300 | Always new blocks | 1.3 ms, but 4.6 ms for 6 s at 12 GB |

So the machine's host seems to keep writes in its own cache whatever the flushes say, and to hold the writer back once about 9 GB of that is dirty. A block that is written again costs it nothing more.
We cannot see the host, so that is an inference. The limit is measured.

## What follows

- **On this disk the limit is 450 MB/s, and an operation writes 3.6 to 4.0 KB.** That is 120,000 operations a second, or 0.37 of the peak, for as long as one likes. It is where every attempt at tuning the CPU has ended.
- **The whole peak cannot last here with six replicas on one disk.** Its logs alone are 540 MB/s, of which 420 are payloads. The target of 2.5 KB an operation would allow 180,000 a second.
- **Only blocks that are new to the cache count.** The logs go round up to 768 MiB on each of 15 nodes, which is more than the cache, so they count in full. A shorter lap would hide them, but only on a disk
  that ignores flushes, and it means earlier flushes to Pebble. We did not build that.
- **A design that writes more bytes will have a worse tail here, whatever CPU it saves.** A ring of files between the buffers and Pebble halves the store's CPU and writes 14 to 70% more. Judge it on both kinds of folder.
- **A setup spends the allowance.** This one wrote 27 GB before time 0. That may be part of why failovers among 10 million actors were slow.
- **To judge a change in CPU, put the folders in memory** (`TMPDIR=/dev/shm`), and say so.

At a quarter of the peak the logs' records are 1.7 KB of an operation's 4.0, and tables about 0.8. By subtraction the rest comes with each sync: a frame is padded to 4 KiB, and ext4 without a journal writes the file's inode too.
