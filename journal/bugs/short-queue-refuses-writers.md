# A queue that holds only a few Saves refuses their writers

It came with [the two streams](../two-streams.md), and was in no release. It broke P5. No wrong answer or lost write was seen.

**How it shows.** In the simulator, 100 actors get 100 calls a second, and their shard's queue for the standby is small. Calls fail as `overloaded` with no fault, and go on doing so into a cut. `TestAQueueOfAFewSavesRefusesNoWriterInACut` has the first two rows and the last.

| Queue, at seed 0 | 0.3.0 | With the bug |
|---|---|---|
| 512 bytes | Passes | 49 violations. 368 reads of the sweep fail, which was not traced |
| 1 KiB | Passes | 36 violations |
| 256 bytes, 2 KiB and 4 KiB | Only the last was run, and passes | Pass |
| 64 KiB, a real node's smallest, with writes of 16,000 bytes | Passes, with 17 failures and no fault | Passes, with 129 |
| The same, with writes of 30,000 bytes | Passes, with 14 | 55 violations, and 214 failures with no fault |

**Cause, by reading.** A Save waits until the steady stream has room, and keeps that room until it is acknowledged. So only a queue's worth passes in a round trip. The line then stands, and hosts refuse writers until 500 ms after the last acknowledgement.
0.3.0 let such Saves overflow, and sent whole states, each of which replaces many Saves.

**Fix.** The queue's size had two jobs: to bound memory, and to bound what is uncopied. They are now apart. A short queue may have 16 times its memory under way, up to 4 MiB, and frees the entries of what it has sent once it is half full.
If their frame is lost, the state goes from the store. They still count against the limit that keeps the lag under a second. A queue of 4 MiB or more frees nothing.

The extra room must be earned: it is at most what was acknowledged in the last 0.75 s. Otherwise, by arithmetic, a burst on a link of 650 KB a second would lie 1.4 s behind.
Letting Saves of over a sixteenth of the queue skip the line was weighed, and not tried. Nothing would then slow the writers of small states, so their copy could fall behind without bound.

**The first fix had the bug at a smaller size.** It gave the simulator's queue of 64 bytes only 4 KiB of room. Saves that had been too large to wait for that queue now waited, and two passed in a round trip. Seed 396318005161194581 then made no progress.
The least room is now 64 KiB.

**Tests.** All three rows pass. `TestAShortQueueSlowsNobodyAndMendsTheLossOfWhatItHasFreed` has 6 MB a second pass through 64 KiB, and loses some frames.
Three tests of slowed writers failed after the fix, since nobody was slowed: they had used the small window as their bottleneck. Their stage now has a link of the same rate.

**What is left.** Writers that really outrun the link are refused until half a second after its last acknowledgement, and so into a cut. No home can know of the cut sooner than a few round trips.

**How it was found.** The simulator's aim at a delayed Save had a queue of 64 bytes, for which no Save now waits. Five sizes were tried in its place, and two failed. The first thought was that only unreal queues could. A second reader then showed it with a real one.
