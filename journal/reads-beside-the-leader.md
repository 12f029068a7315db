# Reading the disk beside the leader
<!-- topic: Speed -->

**This was built and is not in the product.** It showed no clear gain where we could time it, and it costs CPU.

## The problem

A leader reads a sleeping actor's binding, placement and first page on its only thread. With 10 million actors whose files were kept out of the page cache, 10,000 wakes a second took the p99 of calls to *awake* actors from 60 ms to over 2 s.

## What was tried

Before a frame is handled, the leader says which records it lacks. On a slow disk, under a backlog, or for 16 records or more, the frame is *parked* while up to 32 goroutines read them, and the leader goes on.

- A record is registered before its read starts, and a write or an erasure removes it, so one that changes meanwhile is never used. A first page is only read into the cache, and then read again.
- Copies of states keep their order.
- A parked frame's wait is not reported to gateways, which would hold back all calls. Once the disk is 400 ms behind, the namespaces with most waiting have their wakes refused.

## The numbers

One datacenter of three nodes with 512 MiB each woke random actors beside 1,000 calls a second to awake ones. "Evicted" means that the tables were dropped from the page cache each second. No answer was wrong.

| 600,000 actors on a quiet 32-core machine; three runs each | Awake p99, ms: in the turn | Parked | Nodes' cores: in the turn | Parked |
|---|---|---|---|---|
| Cached, 16,000 wakes a second | 14.6, 12.6, 14.6 | 16.9, 14.6, 16.1 | 4.5, 3.8, 4.2 | 5.3, 4.1, 4.5 |
| Evicted, 4,000 | 6.4, 6.4, 6.1 | 6.7, 6.4, 7.4 | 2.1, 1.9, 1.9 | 2.5, 2.3, 2.6 |
| Evicted, 16,000 | 13.2, 14.6, 13.9 | 14.6, 12.6, 14.6 | 3.7, 2.8, 3.0 | 3.8, 3.1, 3.2 |

That run does not have the problem: its disk answered in 0.1 ms, and a wake fetched only 1 to 10 KiB, where it was 28 to 39 with 10 million actors. So it shows the cost, which is 3 to 35% more CPU, and not the gain.

An earlier form ran once with 900,000 actors, beside the unchanged build, on four cores of which half were stolen, and with a disk that took 1.2 ms.

| Awake p99, ms; awake calls refused | In the turn | Parked |
|---|---|---|
| Evicted, 1,500 wakes a second | 1,739; 100 | 624; none |
| Evicted, 4,000 | 2,832; 2,715 | 2,697; 1,456 |
| Cached, 4,000 | 1,298; none | 1,577; 217 |

## A wrong guess

That a read's time tells whether the disk is slow. The last row is probably reads that waited for a core, and so brought more readers and then refusals. The later form also asks whether the process has read any blocks.

## What stands in the way

It needs a run with data far larger than the cache, on cores of its own, and the extra CPU has to be traced. The simulator does not drive it.
