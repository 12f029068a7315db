# Making huge pages ready stalled other threads, and killed a process with limits

**How it showed.** Huge pages [once stalled nodes](huge-pages-stall-nodes.md), so we attacked [the new way of asking for them](../prefaulting-the-heap.md) before it was released.
It was compiled out under the race detector, so the tests of real processes never ran it. We used a small program that calls `memory.Prefault` as a node with a budget of 8 GiB does.

- Under `ulimit -v` of 4 GiB, or `ulimit -d` of 2 GiB, it died as it started, with "fatal error: out of memory". Without the call it ran. Strict overcommit counts the same mapping, but we did not try that.
- At rest it held 34 MiB, and not 2.
- While its heap grew to 500 MiB, at about 100 MiB a second, its other threads waited. The table has each process's longest wait. They shared four cores of a busy virtual machine.

| Processes | | To allocate 128 KiB, ms | To map and unmap 64 KiB, ms |
|---|---|---|---|
| 4, one run | Without | 2 to 7 | 1 to 3 |
| | With | 11 to 25 | 16 to 33 |
| 12, three alternate runs | Without | 1 to 10, and once 26 | under 5 |
| | With | 24 to 76 | 57 to 117 |

**Cause.** To set addresses aside it allocated up to 4 GiB, and Go cannot recover from an allocation that is refused.
And the kernel holds the lock on a process's mappings while it clears a huge page, which took up to 6 ms of CPU time here. The thread keeps that lock while it waits for a core, so the stall is longest just when cores are short.
Asking for one page at a time made the stall far shorter than the old one, but nothing bounded it.

**Fix.** It is removed from nodes, hosts and the generator. A switch would have kept a hundred lines of unsafe code for a gain in time that had never been measured alone.

**Test.** `TestTheMonitorMapsNothingAheadOfTheHeap`, which found 4,103 MiB mapped before. `TestTheMonitorAsksForNoHugePages` had gone on passing, since the advice was withdrawn from each page at once.
