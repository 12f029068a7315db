# Links that drain, and short turns
<!-- topic: Speed -->

## The problem

On 35 uneven machines, a node that still had idle cores left its callers' frames unread for over a second, and followers fell 5 s behind a leader of eight shards.
[The loop](event-loop.md) was built round a *pass*: read every socket once, run everything, and then write every socket once. Under a backlog a pass has no end, so it was cut every 10 ms.
Each connection then got one read and one write of 240 KiB, behind every leader's turn, and a turn could last 25 ms. So the busiest node had the thinnest links.
`BenchmarkLinkOfABusyLoop` shows it: 20 MB/s over a link that carries 500 while the loop is idle. A node that leads eight shards at the peak needs 18.

Two more rules made that worse. Raft's window was what a link had delivered in 25 ms, so it could not grow once a round trip, with both nodes' passes, took longer.
And a node that lost time to its hypervisor counted as short of cores, so it kept to one worker while other cores stood idle.

## What was built

- **A connection is read until it is empty, and written until all has left,** for up to a turn of 4 ms. A queue of 128 KiB leaves at once, since it would gain nothing by waiting.
- **Sockets are polled every millisecond,** between two tasks. Links between nodes are read first, and the store runs next if they brought it anything.
- **Output waits 10 ms at most.** The store, the writers and the sync still come after all other work, so that they share packets and syncs. Once one of them is overdue, all go first, for up to 3 ms (`base/loop/schedule.go`).
- **A leader's turn ends by the clock,** after 4 ms. It used to guess how many frames would take 25 ms. Records that were prefetched now outlast a turn, so the commit of a range's erasure has to drop them.
- **Any worker takes any task.** A second is called after 1 ms, and after 3 only if the cores are really computing. Stolen time still makes the loop batch, but no longer keeps it from using idle cores.
- **Raft's window covers a round trip and 25 ms.** The trip is timed only on appends that are sent while the window is at most half full. Otherwise it would include the window's own queue, and grow without end.

The figures below were taken with turns of 1 ms, and with output waiting 3 ms. Both were lengthened after the runs on 35 machines.

Every rule that puts something first can starve the rest, so each is bounded. A link that still has input after its turn queues with the writers, and a flush that has run out of time hurries the sync.

## The numbers

All are from four cores of a machine that was shared with many builds and tests. The link benchmark has both ends on one loop, 1 MiB under way, and eight tasks that always have work.

| MB/s, with turns of | None | 1 ms | 5 ms | 25 ms |
|---|---|---|---|---|
| Before, two runs | 395; 480 | 20; 20 | 19; 20 | 4.7; 4.0 |
| Draining, polling and flushing | 322 | 83 | 66 | 15 |
| And a worker yields to Go's scheduler between tasks, once a millisecond | 543 | 216 | 84 | 17 |
| As built, with [classes](classes-on-a-link.md) | 525 | **314** | 170 | 56 |
| As built, while the hypervisor gave those four cores under two | 312 | 77; 60 to 74 in seven more | 70 | 45 |

The old build gave 18 in those last minutes. The yield matters because a goroutine or a timer otherwise waits for Go's preemption, at 10 ms, while every processor has a busy worker.

For CPU, two clusters of two datacenters ran side by side on those four cores, each with 8,000 operations a second of `peak.json`'s mix. That fills the cores, and gives both builds the same noise. One build differed from itself by 2%.

| µs an operation | The change | Before, beside it |
|---|---|---|
| Output waits 1 ms, or 3 while batching; four runs | 217, 209, 221, 220 | 199, 203, 198, 194 |
| Output always waits 3 ms | 217 | 201 |
| And a second worker stays out, as it used to | 219 | 200 |
| **A poll between tasks does not count as a pass** | **208** | **207** |
| The same, without the yield | 196 | 198 |

### On other machines

The builds ran alternately on a 32-core machine that did nothing else, but whose host took more time in each run. The new one also had [reads beside the leader](reads-beside-the-leader.md), which were later left out.
The link benchmark gave 265, 218 and 313 MB/s on four cores. Nothing failed. Compare rows with like steal.

| Half the peak, 12 s | Steal, s | µs an operation | p99 overhead, ms | At 655 operations a second: steal, s; a read and a write at p50, ms |
|---|---|---|---|---|
| Before | 219 | 123 | 171 | 13; 1.0, 2.1 |
| Before | 439 | 107 | 1,077 | 8; 1.0, 2.2 |
| Before | 701 | 82 | 5,972 | 114; 2.4, 4.8 |
| After | 109 | 117 | 85 | 5; 0.8, 1.7 |
| After | 429 | 105 | 2,019 | 58; 1.7, 3.5 |
| After | 687 | 106 | 2,007 | 171; 3.9, 7.6 |

Then 0.3.0 and a build with this change ran the peak once each on the same 35 machines. That build also placed leaders and copied to the standby in new ways, and it refused 3.8% where 0.3.0 refused none.

| The three datacenters that stayed calm | 0.3.0 | After |
|---|---|---|
| Nodes' cores; hosts' cores | 49.4; 31.0 | 50.1; 31.6 |
| Nodes' TCP segments a second | 1,076,000 | 1,146,000 |
| A local call's p50, ms | 27, 24, 22 | 21, 22, 24 |
| Its p99, ms, with less steal in the first two afterwards | 125, 519, 133 | 115, 79, 122 |

**That run does not clear this change for a node that is full.** Nodes of 0.3.0 led eight shards and refused little. Afterwards some refused with six or seven, with one or two cores idle, and one again left its callers' frames unread for 1.5 s.
Both stopped at about 140,000 segments a second, so flushing after 3 ms in place of 10 may have cost capacity. A turn of 1 ms may also be too small a share for one busy client's socket.
With 4 and 10 ms, and the last rules for placement, [the same machines refused none of the peak](first-runs-at-full-size.md#the-same-machines-build-after-build). That run does not tell the two changes apart.

## Wrong guesses

- **That the 10% came from flushing sooner, or from more workers.** Counting packets and thread switches showed that the packets were the same, and the switches up by 60%.
  Polls between tasks were counted as passes, so a saturated loop kept its spare worker, which sleeps in the kernel and is woken by a timer. It should give that up when passes are few and long.
- **That three clusters side by side would show more than two.** With three, every variant was within 3% of the old build. Each process then waits so long for a core that it batches whatever the rules.
- **That the workers were not being called,** when the link benchmark fell to 70 MB/s and used 1.2 cores. Four plain spinning processes got 1.8 cores just then.

## What lost

| Option | Result |
|---|---|
| Sixteen reads and writes in a pass, and nothing else | 48 MB/s with turns of 1 ms. The pass is still 10 ms. |
| Output waits for workers that are still running, so that the last one flushes | No gain, in three runs. |
| Polling every 3 ms while the cores are full | No gain, in three runs. |
| A window of 100 ms, whatever the round trip | Not built. It is a longer queue on a narrow link, and a node that is catching up, which gets 5 ms, would still crawl on a long one. |

## What is left

- One frame, one commit's waiters or one round of timers can still outlast a turn. The clock is read only between frames.
- Clients' and hosts' sockets take turns with leaders, so with a thousand busy ones a round is long.
- The window's new rule was tested only in a model, and the rule for stolen time only with made-up counters.
