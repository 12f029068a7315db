# Ways to make commits cheaper, none of them kept
<!-- topic: Speed -->

At a quarter of the peak a local write takes about 5 ms at p50, against a target of 1.5. Its commit is 2.1 ms of that, and a sync 0.7.
The 15 nodes make 12,700 syncs, 20,000 commits and 48,000 of Raft's packets a second. We tried to cut each. **On 32 cores none saved over 7% of the nodes' CPU, and each had a price.**
A commit that took no time at all would still leave 2.9 ms, unless the other hops gained from it too.

## How it was measured

Whole runs differ more than these changes do. So `experiments/variants/sync-costs.patch` changes the setting every 2 s within one run.

    git show HEAD:experiments/variants/sync-costs.patch > sync-costs.patch
    git checkout dbc45f62 && git apply sync-costs.patch && make build
    EXP=base,aio,uring,third,one+gap ./exp.sh peak 0.25 42

These are three runs on a 32-core virtual machine that did nothing else, with 8 s of each setting in each. In the first its host took about 4.5 cores. Times are in ms, and a create's are over the floor.

| Each by itself | Nodes' cores | Write, p50 | Write, p99 | Create, p50 |
|---|---|---|---|---|
| As it is | 12.3, 14.3, 14.4 | 15.8, 5.5, 5.0 | 39, 35, 44 | 18.0, 10.6, 9.6 |
| The third replica gets batches (`third`) | 12.7, 14.0, 14.2 | 12.7, 5.3, 4.7 | 46, 46, 21 | 14.4, 9.6, 8.5 |
| Linux's asynchronous I/O (`aio`) | 12.1, 13.6, 13.3 | 12.3, 4.7, 4.8 | 43, 69, 205 | 14.9, 9.3, 9.9 |
| io_uring (`uring`) | 12.4, 14.0, 13.8 | 12.0, 4.8, 4.7 | 34, 34, 133 | 14.4, 9.6, 9.0 |
| Always one ordinary batch in flight, and syncs 1.5 ms apart (`one+gap`) | 12.3, 13.6, 13.7 | 13.6, 5.8, 5.5 | 36, 65, 49 | 15.8, 8.5, 8.0 |

**The p99s say little.** The second and third runs each had about 12 s in a row, across all settings, in which creates took 40 to 250 ms at p99, against 11 to 22 in most other periods. We did not find the cause.

## The third replica gets batches

A commit needs only the leader and one follower. So a busy leader sent to the other every 10 ms, and went back to both as soon as the first was the slower.
That removed a third of Raft's packets, but **no syncs**: every node is some shard's leader or first follower, and syncs as often as it can. It saved 2% of the nodes' CPU.

`c2b1e99b` also ran in turn with `dbc45f62`, with one node slowed, two killed and one paused. Only one pair, shown in the middle, was quiet, and it showed no gain. No run had a failure or a violation.

| | Before | With batches |
|---|---|---|
| Steal, s | 47, **3**, 194 | 70, **4**, 117 |
| µs an operation | 225, 230, 184 | 213, 226, 192 |
| Write, p50 | 6.8, 4.8, 15.7 | 7.1, 4.9, 12.8 |
| p99 overhead with a slow node | 71, 62, 70 | 67, 55, 76 |
| p99 overhead during the kills | 169, 124, 315 | 116, 132, 112 |
| Slowest operation of any kind during the kills | 2,261; 2,361; 2,527 | 2,499; 2,306; 2,138 |

The last row includes destroys and moves. We did not time the slowest call apart from them. The gain was not worth 190 lines in the path of replication, and they were taken out.

## Asynchronous writes of the log

A thread that waits in a sync keeps its processor until Go's monitor takes it away, and it is woken twice. With an asynchronous write and `RWF_DSYNC`, only a goroutine waits.

On five busy cores, with two processors for each node, that looked like the answer: 13% less of the nodes' CPU, a write in 4.8 ms and not 7.3, and half the p99. With four processors it saved no CPU, and a write took 3.0 ms, not 4.4. Each is one run.
**Most of that did not carry over to 32 cores.** It may be worth another look for nodes with one or two cores.

| | The price |
|---|---|
| Asynchronous I/O | Linux tears its context down before it closes a dead process's files. A small program that was killed closed a pipe after 52 to 80 ms, and not 1 (five kills each). Every election after a crash would start that much later. |
| io_uring | No such delay. But as we understand it, a killed process's write may land after its successor has read the log, so segments would need locks. And a completion waits for the thread that submitted it, which may by then be syncing a table. We tested neither. |

`experiments/variants/async-log.patch` is a whole version of the first, for ext4 and XFS. It passes the store's tests, and has never met a real power cut.

## Gathering at any load

Creates were 12 to 20% faster, since they find the disk free. But writes, which are far more common, were 7 and 10% slower in the quiet runs. So it stays [only for when cores are short](smooth-writes.md).

## Tried only on five busy cores

| Idea | Result |
|---|---|
| One system call with `RWF_DSYNC`, in place of a write and a sync | A sync took 0.74 ms either way in one run, and 0.51 either way in another. |
| The leader does not wait for its own sync if both followers have answered | A write took 15.4 ms, against 14.9, in one run. |
| No writes of the log at all, to show the limit | 17% less of the nodes' CPU, and half the latency, on saturated cores. |

Fewer keys for a Save, fewer commits for a create and a cheaper idle cluster were not tried again.
