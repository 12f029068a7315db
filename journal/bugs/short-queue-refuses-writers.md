# A queue that holds only a few Saves refuses their writers

**This bug is open, and came with [the two streams](../two-streams.md).** It breaks P5. No wrong answer or lost write was seen.

**How it shows.** In the simulator, 100 actors get 100 calls a second, and their shard's queue for the standby is small. Calls fail as `overloaded` with no fault, and go on doing so into a cut. `TestAQueueOfAFewSavesRefusesNoWriterInACut` has the first two rows.

| Queue, at seed 0 | 0.3.0 | Now |
|---|---|---|
| 512 bytes | Passes | 49 violations. 368 reads of the sweep fail, which was not traced |
| 1 KiB | Passes | 36 violations |
| 256 bytes, 2 KiB and 4 KiB | Only the last was run, and passes | Pass |
| 64 KiB, a real node's smallest, with writes of 16,000 bytes | Passes, with 17 failures and no fault | Passes, with 129 |
| The same, with writes of 30,000 bytes | Passes, with 14 | 55 violations, and 214 failures with no fault |

**Cause, by reading.** A Save waits until the steady stream has room, and keeps that room until it is acknowledged. So only a queue's worth passes in a round trip. The line then stands, and hosts refuse writers until 500 ms after the last acknowledgement.
0.3.0 let such Saves overflow, and sent whole states, each of which replaces many Saves.

**Why it is not mended yet.** Letting Saves of over a sixteenth of the queue skip the line was weighed, and not tried. Nothing would then slow the writers of small states, so their copy could fall behind without bound, and be lost with the home.
What is sent should rather be freed from the queue, and be sent whole if it is lost.

**How it was found.** The simulator's aim at a delayed Save had a queue of 64 bytes, for which no Save now waits. Five sizes were tried in its place, and two failed. The first thought was that only unreal queues could. A second reader then showed it with a real one.
