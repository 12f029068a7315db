# What sets the tail when cores are short
<!-- topic: Speed -->

One machine carried [a quarter of the peak](speed-work-timed.md) within 25 ms. At half it showed a fifth of its time idle while calls waited 100 ms, so we looked for a serial stage.
There is none. This page has what we found instead, and what was changed between the client and the host.

## What we found

We sampled each thread's wait for a core (`schedstat`), the collector's log, `perf` and the scheduler's events, at scale 0.5 on 32 virtual cores.

- **The idle fifth is not spare.** In one trace about 55 threads were waiting for a core throughout, while 7 cores were idle. The hypervisor was taking 6.6.
  A virtual core that has been woken counts as idle until it really runs, which explains about half of the 7. The rest is the kernel's not moving threads to them.
  The loop took all of it for room, so by its rule a machine that was seconds behind got an interval of only 0.4 to 0.7 ms.
- **Threads wait for a core for one to three times as long as they run.** The kernel ticks every 4 ms, and a woken thread can wait 7 to 15 ms behind others that run 4 to 9 ms each.
- **A create is eleven hops, and each waited for a whole pass** over other calls. Its pings woke the receiver at once, but the frame then queued behind every socket's work.
- **Periodic work came at the same instants** in all 15 nodes: the standby's frames, and the benchmark's own scrapes.
- **The profile is flat.** Half of the peak takes 23 cores: nodes 14.4, hosts 4.4, the generator 3.2 and the proxy 1.1. About 190,000 packets a second are a sixth of that, and the store a fifth.
  The gateway is 5%, and all encoding and decoding 12%. Apart from copying memory, no function of Berth or Go has 2%. So no one redesign of the call path would halve it.

## What was changed

- **Urgent tasks run first** (`Task.Hurry`). While cores are short, other nodes' sockets are read first. A create's frame then takes its leader, the store, the socket and the sync ahead of the rest of the pass.
  A flood of creates turns that off, as it does the pings.
- **One worker runs a pass.** A second used to join after 1 ms, or whenever a ping or a sync had woken it. While cores are short it now takes only urgent tasks, until the backlog is 3 ms old.
  The price is that a handler which blocks holds up the host's other calls for up to 3 ms there, and not 1.5.
- **Stolen time is not idle time.**
- [The heap was made ready in huge pages](prefaulting-the-heap.md), until that proved to stall other threads.
- The Go client reuses the replies of `Start`, and the generator their bodies. The benchmark scrapes its nodes in turn, and the proxy's sockets no longer use BBR.

A quiet machine was seldom to be had, so we changed one setting every 2 s in a single run, and went round the settings several times. These figures are from six cores of a busy machine, with one datacenter's share of the load and its standby.
Compare only within a block.

| | Create over the floor: p50, p90, p99, ms | Nodes' cores | Threads waiting |
|---|---|---|---|
| **Scale 0.6, disks in memory:** as it was | 5.7, 9.3, 20 | 2.68 | 5 |
| Urgent tasks first, but not the sync | 4.8, 8.7, 20 | 2.69 | 5 |
| The sync too | 4.4, 8.7, 36 | 2.63 | 5 |
| As it was, with no pings | 8.0, 12.3, 20 | 2.71 | 5 |
| No pings, and an interval of 0.5 ms | 6.0, 10.5, 24 | 2.84 | 6 |
| **Scale 0.65, real disk, nearly saturated:** as it was | 14.0, 42, 82 | 3.39 | 12 |
| Urgent tasks first | 13.7, 36, 307 | 3.31 | 11 |
| And the spare is called after 3 ms | 13.1, 30, 101 | 3.32 | 10 |
| And a worker that is already awake stays out too | 11.4, 21, 47 | 3.19 | 9 |

Each row has only about 700 creates, so its p99 is one stall. The other changes' own gains were not timed.
The generator took 2.5 to 3.0 cores at scale 0.5 with huge pages and reused replies, and 3.2 to 4.0 without, on different machines.

The same method on 32 cores, at scale 0.35 with 8 s for each setting, agrees. But its results follow the steal as much as the setting.

| | Create: p50, p90, p99, ms | Nodes' cores | Threads waiting | Cores stolen |
|---|---|---|---|---|
| As built | 18.0, 38, 60 | 13.2 | 15 | 4.0 |
| With the interval held at 1 ms | 16.8, 30, 51 | 12.4 | 11 | 3.5 |
| Held at 1 ms, with no urgent tasks and a second worker as before | 18.8, 41, 59 | 13.1 | 16 | 3.6 |
| Held at 1 ms, and only a worker that is already awake joins in | 14.1, 26, 38 | 12.6 | 11 | 3.0 |

So keeping a worker out once it is awake gained on six cores, and is not confirmed on 32.

## The result

[The performance page](past-performance.md#reads-writes-and-load-on-one-machine) has three runs of `3425d186`, which includes the store's changes too.
At scale 0.35 the p99 overhead was 25.4, 22.5 and 24.4 ms. It had been 36.5, 26.6 and 43.7 on another machine, at the same 170 µs an operation. **The whole peak is as far off as it was.**
At 0.25 it was 24.2, 25.1 and 21.1, no better than at 0.35, and worse than 0.1.0's 18.7, 24.0 and 16.1. We have not found why. The loops probably batch too little there for these changes to apply, and that is the next thing to try.
With 12 cores stolen, scale 0.4 fell 10 s behind, and 3.4 million operations failed. No answer was wrong.

**The loop's changes seemed to cost something in an HTTP surge on one core.** Four runs of `docs/measure.sh surge-http` had eight cores each of one quiet machine.
They answered 1,690 and 1,620 calls a second before (`fa690d7e`), and 1,583 and 1,499 after (`20c27d6c`), both without huge pages. One pair on a busy machine gave 2,890 and 2,569.
Both builds dipped to 700 a second and took 5 s to refuse at p99, so the generator may have been short of cores too. We have not found which change is the cause. TypeScript was not timed.

**Later runs did not confirm that.** 0.1.0 and a later build ran alternately on 32 cores that did nothing else. Each run had several clusters on cores of their own, and offered each 7,620 operations a second in a shortened `surge-http`.
These are the means of a run's clusters, in answers a second.

| Each run | 0.1.0 | Later build |
|---|---|---|
| Three surges of 30 s, one with a frozen node; `baf5059f` | 1,782; 3,096; 3,132 | 2,652; 3,030; 2,768 |
| Four of 25 s, ended before their answers were checked; `facc27f9` | 1,562; 3,144; 3,602; 3,949; 3,086 | 3,194; 3,358; 3,302; 4,017; 2,942 |

The first run on each fresh machine was far slower, and was 0.1.0's. Without those two pairs the later build answered 0.88 to 1.07 times as many, and 0.97 on average, give or take 0.07 at 95% confidence. So a loss of a few percent is not ruled out.
Clusters of one build in one run differed by up to two thirds, so the earlier runs were too few to show 6 to 11%. In both builds the worst second was usually under 1,000, and refusals took about 5 s at p99. That swing is the larger loss.

## What lost

The first five are from one run on 32 cores at scale 0.5, with 8 s for each setting and 4 cores stolen. The unchanged setting ran twice there, and differed by 3.5%.

| Option | Result | Verdict |
|---|---|---|
| Time slices of 200 or 700 µs for the loop's threads only, so that they preempt flushes and the collector | No gain there, or in two runs on six cores | No. |
| `SCHED_BATCH` for nodes and hosts | A quarter fewer switches, and 4% less CPU in nodes, but no better tail | It gives up preemption for a gain near the noise. |
| Each datacenter pinned to its own cores | 4% less | Only the benchmark would gain. |
| No pings | 14% fewer packets and 6% less CPU | A create takes 2.3 ms longer, as above. |
| An interval of 1.6 ms | 5% less CPU. On six cores, 2 ms took a call from 4.3 ms to 7.1. | No. |
| Yielding every 4 ms, so that the runtime's monitor takes fewer processors away | The monitor fell by a fifth, but creates were 2 to 4 ms slower, twice | A worker that yields goes to the back of the queue. |
| Keeping unneeded workers, in place of starting new ones | Nothing measurable on six cores. Ending goroutines and growing stacks fell from 4 or 5% of a saturated host's profile to 1%. | Kept. |

Rejected from the profile, without building them: a hand-written decoder for calls (about 1% of all), a flat table of routes (0.5%), and not copying a handler's reply (0.4%).

## Wrong guesses

- **That the collector sets the tail.** Of the slowest sixtieth of writes in two saturated runs, 1% and 15% overlapped a collection in their datacenter's nodes, against 5% of all writes.
- **That touching the machine's memory first would end the steal.** The next runs lost 10 to 23 cores.
- **That the generator never keeps a reply's body.** Its sweep does. Reused bodies are wiped at once, so the first run showed 32,164 wrong answers, and only the load's calls now lend theirs.
