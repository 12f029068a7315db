# Waking on packets, and batching only as cores get short
<!-- topic: Speed -->

## The problem

A busy [loop](event-loop.md) woke on a timer of 1 ms, however idle its machine was. Seven of a write's eight hops waited for it, which was about 4 ms of a write and 1.5 of a read.
The report hid that, since it gave one median for all calls, and 70% of those only read. It now has `local_read_ms` and `local_write_ms`.

## What waking can cost

On these virtual machines a packet costs about 8 µs to send, 2 to read and 10 more if it wakes a thread. A sync costs about 60 µs. An operation of `peak.json` is five frames, and 0.275 of a write on each of three replicas.

| | Packets, syncs an operation | µs an operation for those | At a quarter of the peak | At the peak |
|---|---|---|---|---|
| Nothing is shared | 5, 0.8 | 150 | 12 cores | 49 cores |
| One pass a millisecond, at the peak | 0.9, 0.05 | 13 | | 4 cores |

These are estimates, and leave out all of Berth's own work. So a loop must wake at once when it can afford to, and cannot afford to at the peak. No fixed setting serves both.

## What was built

- **A packet wakes one worker, and what arrives during its pass is the next batch.** The sockets are armed for one event, and only when the last worker goes to sleep or to the disk.
  A worker polls once more before it arms them. Otherwise a packet that is already there wakes the spare, and every pass changes threads.
- **The timer only watches.** It calls the spare if a pass has lasted 0.5 to 1.5 ms, as when a handler blocks, and is pushed back at most once a millisecond.
  A handler that calls another actor or waits for its stream's reader says so (`loop.Waiting`), and is relieved at once.
- **The worker that has synced the log goes on with what the sync released** (`loop.Finishing`). It used to leave that to another thread.
- **A wake from outside the loop,** as by an HTTP request, rings an eventfd. It used to wait for the timer.
- **The interval between passes follows the use of the process's cores** by all processes, from `/proc/stat`, or its own use of its processors if that is higher, which covers a container's quota.
  It is nothing up to 70%, and grows with the square to 1 ms at 82%. A saturated sample counts at once, so a surge is batched within 200 ms. A process with under 4,000 frames a second takes no samples, and never waits.
- **The pings that hurry a create** are sent only while the interval is long.

A pass for one packet is now a wait, two polls, the read, the write and the arming: six system calls, on one thread. A read wakes one thread in each process that it enters.
In a profile of one datacenter with four processors for each process, Go's scheduler is 4% of a node and 5.5% of a host.

## What it gains

`17abdaba` ran `docs/measure.sh load 0.1` on a quiet 32-core machine, alternately with a copy of itself that had the old loop put back. Nothing failed.

| Three runs each; times in ms | The timer | Waking |
|---|---|---|
| Local read, p50 | 2.87, 2.58, 2.56 | 1.12, 1.16, 1.09 |
| Local write, p50 | 7.14, 6.22, 6.12 | 3.10, 3.23, 2.90 |
| Create, p50 | 9.7, 7.7, 7.5 | 6.7, 6.9, 6.1 |
| Local read, p99 | 14.8, 12.4, 11.6 | 12.1, 12.1, 12.6 |
| p99 overhead | 27.5, 28.2, 23.2 | 25.0, 21.0, 21.2 |
| µs an operation | 373, 321, 307 | 397, 404, 391 |
| Steal, s | 23, 1, 0 | 3, 3, 0 |

So the loop by itself halves a call's median, for 24% more CPU time. It leaves a read's p99 as it was, which in both is higher than [another machine had at scale 0.25](speed-work-timed.md). We do not know why.

| One run each | The timer | Waking |
|---|---|---|
| Scale 0.08 on a quiet 32-core machine: a read, a write and a create at p50, ms | 2.54, 6.24, 8.5 | 1.12, 3.14, 6.9 |
| The same: µs an operation | 385 | 441 |
| A surge on one core of a busy machine, cut to 32 s: answered a second, by Go and by HTTP | 5,602; 2,606 | 5,606; 2,675 |
| One datacenter on five cores of that machine, over HTTP: a lone caller's writes a second | 770 | 921 |
| The same, 256 callers: reads; writes | 63,000; 31,000 | 61,000; 29,000 |

On those five cores, one datacenter alone at 6,500 operations a second answered reads in 0.6 ms and writes in 1.5 to 1.6, of which the generator's lateness is 0.18.
**Five datacenters at a quarter of the peak do not come near that,** since they are short of cores and share one disk.

## What lost

Each figure is one run on a quiet 32-core machine, with `peak.json` cut to 7 or 8 timed seconds, unless it says otherwise. That machine's host took up to a fifth of its cores in some runs, so small differences mean nothing.

| Option | Result | Verdict |
|---|---|---|
| Never batch | At scale 0.25, 237 µs against 219, with writes at 5.4 ms against 7.2 | It showed that the first ramp, from 50%, began too soon. |
| An interval of 2.5 ms | At scale 0.5, 111 µs against 128, but writes at 26 ms against 16 | It can never meet a p99 of 25 ms. |
| No pings for creates | At scale 0.5, the same CPU | They stay. |
| Eight processors for each process, not four | The same 222 µs, and a dearer generator and proxy | No. |
| Each datacenter pinned to six cores | 224 µs against 237, and writes at 4.7 ms against 5.4 | A hint that caches matter. But a workload with one busy datacenter would be held to six cores. |
| Time slices of 100 µs for nodes and hosts | On five cores of a busy machine, twice: reads at 0.65 and 0.62 ms against 0.59 and 0.62 | No gain. |
| Disks in memory, only to see | At scale 0.25, writes at 2.4 ms against 5.4, and creates at 4.1 against 11.4 | Over half of a write is now the one disk that fifteen logs share. |

These were prototyped or modelled earlier, on `fd41856e`, and not repeated:

| Option | Result | Verdict |
|---|---|---|
| The leader sends the reply when the Save commits, which saves two hops | With the timer, writes of 6.5 ms against 8.5. Without it, a model gained 0.1 to 0.3 ms. | The host would no longer witness the write, which [once lost data in silence](bugs/unwitnessed-rollback.md). Waking takes most of its gain. |
| The host sends its Save to all three replicas | 1.11 ms in the model, against 1.08 to 1.31 | A new protocol for nothing. |
| A fixed interval of 250 µs | As dear as none | A pass under load is longer than that. |
| io_uring for the sockets | 2.6 to 3.3 µs a packet, against 2.2 to 3.4 | The cost is TCP's, and not the call's. |

## Wrong guesses

- **That the use of the cores was signal enough.** Callers who each wait for their answer fill the cores. A short interval then slowed them until the cores looked ample, and stayed there: 256 callers over HTTP made 48,000 reads a second in place of 73,000.
  The trial that tells such callers apart did not notice, since it compared that short interval with none. It now compares the longest.
- **That a saturated machine shows as 100%.** At scale 0.5, with waits of 100 ms, a fifth of its time was still idle. Hence the ramp ends at 82%.
- **That a quarter of the peak leaves cores to spare.** It fills three quarters of the machine even with batching, so much of what the timer wasted is now spent waiting for a core.
- **That the transport copied or allocated too much.** Sending allocates nothing, which a test now holds it to, and a pass already made one TLS write for each connection. All of reading through TLS is 2% of a node, so its two copies were left.

## What is left

- With fewer than four processors there is no spare, so each handler and each sync starts a goroutine. That is a third of a lightly loaded host's CPU time. It shrinks as passes grow.
- A Go handler that blocks on something of its own holds up the host's other calls for up to 1.5 ms, where it used to be 1.
- The TypeScript SDK has no timer on a call's path. It writes at the end of each turn of its event loop, with Nagle's algorithm off.
- Decoded frames share no memory with the read buffers. Builds with the race detector overwrite those buffers after each frame, so a parser that breaks the rule fails at once.

## An attempt to break it

To look for a lost wake-up, we cut the loop's window to 1 ms and sent it 360,000 packets and wakes, with no ticks and no `Supervise`. `GOMAXPROCS` was 1, 2, 4, 8 and 32.
Handlers and syncs slept, spun, blocked in the kernel, hung across later packets, or ended their goroutines. The loop gained or lost its spare worker over 5,000 times, and nothing waited for 50 ms.

We read the proxy and the generator beside their old versions. The proxy still looks at the cut and the due time before each write. The generator's schedule, bodies and checks are the same, and it still notes a call as sent before it joins a batch.

Of the tests that were rewritten, `atEachPace` covers more than before. `TestPipeHoldsOneWindow` had lost its lower bound, so a pipe that took nothing would have passed. That is restored.
