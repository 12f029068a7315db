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

**A cancel's p99 with [1,000 agents](task-output.md#a-thousand-agents) was not measured again, and its cause is not known.** That p99 is set by the slowest ten cancels, and there are ten hosts, so we suspected each host's first.
But on one host with 100 agents, the first took 15 and 8 ms in two runs, and the slowest 36 and 54. A process's first `AbortController.abort` takes only 0.3 ms.
In the second run, with `--trace-deopt`, V8 gave up optimized code 16 times during the cancels, mostly along the path that receives frames. That is a lead, but the machine was too busy to prove it.
