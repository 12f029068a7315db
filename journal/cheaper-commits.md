# Making a commit and a Save cheaper
<!-- topic: Speed -->

The goal was the whole peak on one machine, at 60 µs an operation. This page has the store's part. **It gained about a twentieth of an operation's cost, which is far from enough.**
Figures are from a busy 32-core machine unless they say otherwise. Builds that are compared ran at the same time, or in turn.

## The limits

At the peak each of 15 nodes logs and applies 18,000 Saves a second, and another datacenter's copies of about as many. A Save with its copy is 8 keys and 2 KB.

| For each node | The least | Before |
|---|---|---|
| A sync, alone | 50 to 60 µs of CPU, and 0.16 to 0.2 ms | The same. In a cluster it took about twice the CPU. |
| A Raft entry, on all three replicas, without its syncs and packets | Perhaps 5 µs, by our estimate | 34 µs, and 170 allocations |
| A Save and its copy, to apply | 0.2 µs, to copy the bytes | 1.3 µs |
| The same, to flush and compact | 2 µs, to write the bytes once | About 20 µs |

So the store's own cost is that of keys and entries, not of bytes. The bytes are a limit of another kind. At half of the peak the one disk took about 550 MB/s, and the most that we have seen it carry is 1,300.

## What was kept

On a quiet machine, `docs/measure.sh load 0.5` went from 131, 134 and 134 µs an operation to 126, 128 and 126. Its p99 overhead was 304, 84 and 100 ms before, and 64, 158 and 79 after, which shows nothing.
That build still had `entersyscallblock`, and lacked two changes: buffers that grow with the load, and late chaining. A run of 20 s also has few compactions.

| Change | Its own gain |
|---|---|
| **Raft 3.6 in place of 3.7.** In 3.7 each field of a message is a pointer, and each proposal is cloned with its data. We compared the sources of the core, the log and the tracker: the logic differs only in ReadIndex, which Berth does not use. | A commit makes 32 allocations, not 167. With files in memory it takes 43, 45 and 46 µs of CPU, not 48, 56 and 62, and 0.27 ms at p50, not 0.41 (`BenchmarkCommit`, 16 shards). |
| **An awake actor's number is remembered** from its load (`shard/states/known.go`). Its first Save read that from Pebble twice. | 3 µs an operation in a profile at a low rate, where many Saves are an actor's first. It is less at the peak. |
| **A flush sorts runs, not keys,** by radix, and fetches 64 runs' keys side by side. | In the replay, 20.8 µs a Save in the background, not 23.0. |
| **Level 0 is compacted after eight flushes of a shard,** not four. | 16.4 µs, not 20.8, and 0.99 bytes written for each given, not 1.19. Reads pay: a hit takes 46 µs, not 39, a miss 11, not 7, and a scan 126, not 99. Only leaders read. [An earlier trial](state-engine.md) had found no gain in this, with fewer keys to a Save. |
| **Buffers grow with the load,** to 16 s of writes, and not only with the data. Their cap is 768 MiB, not 256, for a node of 12 GiB. | Twice the buffers took the replay from 16.4 µs to 13.9, and to 0.84 bytes. The log, and the time to restart, grow with them. |
| **A busy log keeps a blank segment ready** (`store/raftlog/blank.go`). | While the log grows, a sync of 32 KiB takes 0.38 ms at p90, not 0.6, and 0.5 at p99, not 0.8 to 1.0. That is on ext4 without a journal. We expect more with one, and could not try it. |
| **A turn visits only active replicas** (`store/active.go`), ticks copy fewer answers, and a Grant no longer reads Pebble. | With 120 shards, what they remove was about 7% of the nodes' profile. With 12 it was 1%. |
| **Runs are chained only when a buffer is read,** or 4,096 at a time. | It was 0.3% of the nodes' profile. |

The replay is `go test ./internal/store/state -run - -bench Peak -benchtime 1x -scale 0.5 -minutes 10 -cut 4 -buffers 128`. It now has each Save's number and its copy too.

The first version of the growing buffers had a flaw, which we found by reading. The disk's reserve grows with the data, and so had always covered the buffers.
With 768 MiB in buffers and 890 MiB free, a node would have counted as full before it counted as short of space, and begun to free any. Buffers now take at most an eighth of the spare room on account of load.

## What lost

| Idea | Result |
|---|---|
| One packed value for each actor | Built earlier, in a cluster. Compactions fell from 5 µs an operation to 2, but a flush must read each old value, and writes up to twice the bytes. The store cost 20 to 24 µs, against 20 to 22. A replay had promised a fivefold gain, because it never fetched the old values. |
| Flushing 30 s late, so that brief receipts die in memory | Built earlier. A third less in the replay. At a full-size node's load both runs refused over a million operations, probably for lack of memory. Too many keys outlive any buffer that fits. |
| Giving up Go's processor before a sync, with the runtime's `entersyscallblock` | Built, and taken out. The runtime's monitor was a tenth of the profile, and we blamed its taking processors from syncs. But the monitor also starts polling whenever all processors have been idle, which this made more common. On a quiet machine, in a build that also had most of the gains above, a lone commit took 0.50 to 0.55 ms and 750 to 850 µs of CPU, against 0.47 to 0.50 and 610 to 650. |
| Direct I/O for the log, a third time | 5 to 9 µs of CPU less in 60, and 10 µs of latency in 190. |
| MinLZ in place of Snappy, with blocks of 16 KiB | 18.7 µs a Save, against 18.7. |
| No level between level 0 and the last, up to 4 GiB | No better than compacting less often. By our count it would rewrite all of a large directory's bindings at each compaction. |

## Not built

- **Followers that do not index.** All of applying is 1 µs an operation, and much of that is the copy. A new leader would pay for the backlog at the worst moment.
- **Fewer keys for a Save.** Its number could share a key with its receipt, which would save one key in eight. That is a new layout, which old nodes could not read, for about 2 µs an operation.
- **A Raft of our own.** After the step back to 3.6 the library is 3 to 4% of a node's profile.
- **Sending to the third replica late, in batches.** Every node leads some shards, so each would sync nearly as often, and a commit would no longer take the faster of two followers.
- **Fewer commits for a create.** [The argument against](three-commits.md) still holds.

## Many shards

Raft's messages already share one packet for each pair of nodes. What grows with the shards is the entries, since fewer Saves share one, and each shard's heartbeats, polls and commits for leases.
Before these changes, at 10,000 operations a second in one datacenter of five, 120 shards cost 327 µs an operation and 12 cost 278.
After them, at 16,000, it was 226 and 200, or 13% more. But the five cores were then saturated, which makes batches larger, and a write took 15 ms at p50 against 3. So that understates the cost. Each is one run.
With 120 shards, the 15 nodes of an idle cluster still use 1.2 cores. That profile is flat, and only [fewer events](idle-cost.md) would help.

## A killed node

The slowest call took 285 to 299 ms in three kills at 13,000 operations a second in one datacenter, and 800 ms in one at 16,000 on the same five cores.
In the three, the election took about 20 ms. **About 200 ms passed before any socket closed.** We believe that is Linux freeing the process's memory, which it does before it closes the files.
It would then grow with the node, so that at the peak the timeouts for a silent node come first, and 0.4 s is missed. We changed nothing: a second process that shares the memory would hide the delay, but would not help when a machine dies.

## An attempt to break it

The clusters below ran on three or four cores of a busy machine, with their disks in memory and 16 GiB for each node. 32 callers wrote values of 60 KiB, up to 190 MiB a second, and checked each actor's previous value. Each figure is one run.

| Tried | Result |
|---|---|
| A power failure before every file operation, while blank segments are made and used | Nothing was lost. It is now `TestPowerMayFailAtAnyStepOfABlankSegment`. |
| No room for a blank segment | A failed write or sync was ignored, but **a failed create was an error, which would stop the node.** It is now ignored too. |
| A kill with a blank segment and 1.1 GiB of log, and then release 0.1.0 on that disk | It started, with the right counts. |
| Overwrites of 470 MiB of state on a disk of 3 GiB | The log peaked at 485 MiB, against 423 with the old buffers and compactions. Writes were slowed as much with either. |
| Filling three disks of 2 GiB; another file taking all but 330 MiB of a disk whose log had 1.5 GiB | The first ended in `disk_full` at the reserve. In the second the log shrank to 457 MiB within 5 s, and writes went on. |
| **A kill under that load** | **The node served again after 8.3 s, against 4.3 s with the old buffers.** Its log had 1,656 MiB, not 412, and replaying that took 2.4 GiB of memory, not 0.6. Restarted with a budget of 1 GiB, a node with 2 GiB of log took 1.8 GiB. |
| A build that compares `states.Known` and `savedMarks` with the store at each use, and checks at each turn that every replica with work is active | No difference in these clusters, the store's tests, or 1,591 seeds of restores, moves, recoveries, residency and growth. |
| Raft 3.6 against 3.7, compared again | 3.7 adds the fix of ReadIndex, copies of its inputs, and checks for nil. Berth needs none. |

Late chaining and `shardSpace` were only read. Every read of a buffer holds its shard's lock, so no two chain at once. The store's tests that were ported to Raft 3.6 are as strict as before.
