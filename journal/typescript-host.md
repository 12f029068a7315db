# What a call costs a TypeScript host
<!-- topic: Speed -->

## The problem

A host has one thread for handlers, and that is what limits [a counter over HTTP](rivals-side-by-side.md) and [a busy room](instances.md#tldraw).

## The changes

1. **Receipts are records in flat memory** (`core/receipt-index.ts`). Each was eight objects that outlived two collections, and a busy host has a million.
2. **A call reads the clock less often, and allocates less.** Steps with no handler between them share a reading, but each check of a lease still makes its own.
   Busy actors and running turns are in linked lists (`core/chain.ts`), and short strings and numbers are copied without a call to Node. These were not timed apart.
3. **A frame is written once it has waited 1 ms** (`host/unsent.ts`), at the next frame sent or received. It used to wait for the end of the event loop's turn, however long that was.

## CPU time

Four hosts, one of each build, ran at the same moment in one cluster, on four cores of a busy machine, with Node.js 24. Each had 64 callers that wrote to 2,000 counters over HTTP, for 12 s after a warm-up of 12 s.
There were three runs, with fresh hosts. Each host got only about 1,500 writes a second, so its batches were small, and its times are twice a saturated host's. Trust the ratios.

| | µs a write | Over the row above | Resident, MiB |
|---|---|---|---|
| Before, `dbc45f62` | 185, 171, 183 | | 246, 265, 264 |
| 1, `e00af963` | 167, 161, 171 | **0.90, 0.94, 0.93** | 247, 241, 229 |
| And 2, `a40e18f2` | 155, 140, 151 | **0.93, 0.87, 0.88** | 203, 197, 194 |
| And 3, `0b38e647` | 157, 145, 160 | 1.01, 1.04, 1.06 | 190, 197, 195 |

Together they save 13 to 15%. These hosts held about 25,000 receipts, so the runs do not show what the first change gains with a million.

## tldraw

`test/tldraw/cursors.ts` had 50 users at 30 Hz, for 4 s, on the same four cores with Node.js 20. The builds of each series ran in turn, with a fresh host for each trial. Every cursor arrived.
The bare server's median was 10.5 to 14.2 ms.

| | Median, ms | Over the bare server's; the target is 2 |
|---|---|---|
| First series: 1 and 2, `a40e18f2` | 22.2, 23.6, 18.9, 18.2 | 1.81, 1.86, 1.58, 1.48 |
| And generated code to decode a socket's entry, `0f61a0d5` | 22.3, 23.3, 19.9, 19.9 | 1.57, 1.69, 1.91, 1.63 |
| And 3, `0b38e647` | 16.7, 16.4, 17.2, 19.7 | 1.24, 1.34, 1.36, 1.60 |
| Second series: 1 and 2 | 24.0, 20.6, 19.1 | 1.81, 1.63, 1.57 |
| **And 3 alone,** `cfbacd6d` | 21.4, 18.5, 17.7 | **1.57, 1.39, 1.58** |

The third change took 1.4 to 7 ms off the median in six pairs of seven, and added 1.5 in the other. We kept it, though it costs the counter 1 to 6%.
**The generated code gained nothing that showed,** and it refuses some entries that the library accepts, so it was taken out again.

## What is left

In a profile of `0b38e647` under 64 callers, writing to the three TLS sockets was 20% of the host's busy time, the clock 3% and the collector 2%. None of Berth's own functions had 3% by itself.
A host on a quiet machine takes 82 µs a write, and [the target](rivals-side-by-side.md#where-the-gaps-are) needs 54, so even free writes would not reach it. More host processes would share the load; we did not time that.

## A host's first cancel

With [1,000 agents](task-output.md#a-thousand-agents), a cancel's p99 was up to 15 ms over a call's, though their medians were 1 ms apart.

**The cause is V8's deoptimization.** In that benchmark no task ends for 15 s, so a host's hot code is compiled for tasks that never do. Its first cancel makes V8 discard much of that code, and compile some 40 functions.
All ten hosts do so within one second, on a machine that has 22 of 32 cores busy. Most of the slowest cancels fell in the first 1.3 s of the 3, when the hosts' main threads waited for a core for up to 31% of the time, against 9% before. The four hosts that we read had no collection of over 6 ms there.

**The changes,** in `783ff9a3`, were not timed apart.

1. Generated messages have all their properties from the start. A `Saved` with no quota first came with a cancel, and its new shape cost all the code that receives frames. Entries, tasks' records and events are also each made in one way.
2. The sweep of ended tasks runs only if there are some, so it is no longer hot code that has never done anything.
3. Nine more messages have generated code. The library took 6% of a host's main thread in the audit.

By `--trace-opt`, the compiling after a first cancel fell from 540 to 770 ms for each host to 380 to 650, on busy cores. Those traces had 40 and 60 agents on a host.
The rest follows from branches that are first taken, and fields that first change, some of them in Node.js and in the step's own code.

The builds ran alternately on a 32-core machine that did nothing else. These are p99s in ms over the floor.

| | Cancel | Call | Steal, s |
|---|---|---|---|
| First series: before, `1f54605a` | 32.5, 20.9, 24.7 | 32.4, 19.1, 13.4 | 3, 12, 1 |
| The same, with timers that watched the hosts | 24.3, 27.3, 31.8 | 17.5, 16.7, 16.6 | 7, 8, 3 |
| Second series: before | 55.2, 31.1, 20.0 | 51.0, 21.9, 15.6 | 27, 10, 2 |
| After, `5a5e9320` | 16.0, 19.4, 34.7 | 15.9, 13.8, 19.3 | 12, 4, 128, with the next two rows |
| The same, once 300 other tasks had been cancelled | 13.8, 16.2, 28.6 | 14.2, 14.2, 26.9 | |
| The same, with `--v8-pool-size=1` instead | 17.6, 17.0, 29.6 | 14.9, 13.7, 23.1 | |
| Third series: before | 32.9, 37.5, 38.6, 20.5, 31.2, 25.3 | 75.7, 29.0, 25.8, 17.7, 20.2, 23.0 | 22, 26, 17, 2, 17, 20 |
| **After,** `2fc06642` | **19.2, 40.9, 23.3, 19.7, 33.0, 18.4** | 20.8, 21.9, 14.2, 12.0, 26.4, 14.0 | 14, 18, 1, 1, 56, 1 |

The target of 25 ms is met in six runs of nine, against four of twelve. **The gain is within the noise of steal,** of which the older build had more in the third series.
In the runs with under 15 s of it, a cancel went from 20 to 33 ms to 16 to 23. Hosts that had already ended tasks cancelled within 2 ms of a call, which supports the cause.

A host could rehearse some tasks as it starts. We did not build that: it slows every start, to spare one second of one of many paths that are rarely taken.
We had first suspected each host's first cancel itself, and then its first `AbortController.abort`. Those take 6 to 22 ms and 0.3 ms.
