# Why a lone write took two syncs
<!-- topic: Speed -->

## The problem

With every `fsync` and `fdatasync` held up for 100 ms, a caller that wrote again and again waited 202 ms at p50. Its fastest write took 106.

Our first guess was two syncs in a row somewhere: the leader's and then a follower's, or a commit that dates the disk before the Save's. There are none, as the fastest write shows.

A node writes one frame of its log at a time, and each of its leaders commits four to eight times a second only to keep its leases. At 100 ms a sync, something is nearly always waiting when one ends, so the next begins at once.
The caller's answer leaves at that same moment. Its next write comes a millisecond too late, waits out a sync that has nothing of its own, and then needs another. It stays in that step for good.

## The options

| Option | Verdict |
|---|---|
| Let syncs overlap | Not built. It is the only cure for a write that comes at a random moment. But a power cut could then tear a frame that has a whole one after it, which 0.1.0 takes for corruption, and the log could no longer tell damage to its last few frames from a tear. Linux also reports a failed write to only one of two syncs on one descriptor. |
| Hold back only the commits that keep leases | Not built. Followers cannot tell which those are, and leases have least to spare when the disk is slow. |
| **Rest for a moment after a slow sync** | Built (`store/anticipate.go`). Anticipatory disk schedulers do the same. |

The log rests for a sixteenth of the sync's time, and at most 5 ms. It does so only if its last two syncs each took 16 ms or more. So a healthy disk never waits, and one stall is made no longer.
A slow disk that many callers keep busy loses up to 6% of its syncs.

## Figures

| Each sync takes 100 ms | Before | After |
|---|---|---|
| Three stores on a virtual clock, mean ms (`TestALoneWriterOnASlowDiskWaitsForOneSync`) | 181 | under 110 |
| `berth dev` under `strace`, 30 writes in a row over HTTP, p50 | 202, in an earlier run | 113 |
| The same with random pauses of up to 0.3 s | not measured | 146 |

The last two are single runs on a very busy machine, where about a third of the writes in a row came back too late for the rest, and took 145 to 240 ms.
**A write at a random moment still waits for the end of any sync that is under way.**
