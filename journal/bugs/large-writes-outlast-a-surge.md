# Large writes outlast a surge

**Open.**

**How it shows.** Of 40 seeds with a surge of lazy calls, 15 failed: an admitted call timed out, or calls were slow or refused over 5 s after the surge. No answer was wrong.

| A journal's parts | Seeds | Failed |
|---|---|---|
| As in a real host, so that each write is one Save | 9 | 0 |
| 3 KiB | 17 | 1 |
| 1 KiB | 14 | 14 |

**Cause,** from the trace of seed 156429855747901792. A large write is a chain of Saves, and each waits its turn in the node's queue. A gateway admits calls until that queue is long, which suits a call that crosses it once.
One call crossed it six times in 3.6 s, had more to go, and ran out of time. The second half of each chain also follows the answer, where no gateway can refuse it, so the queue outlasts the surge.

Seed 35819001758757254, with parts of 3 KiB, shows a further effect. In the surge's first 0.4 s the leader got 238 Saves, or 1.9 s of work. Heartbeats waited behind them for longer than a lease of 1.2 s, before any lease had been lengthened.
So healthy hosts were found silent, and 48 generations were revoked. A call that had run on one was repeated on another host, whose pages each took about 2 s to come, and it ended as `overloaded` and in doubt.
That surge passes if each write is one Save, and fails with parts of 1 or 3 KiB, with or without alarms.

**Tried, and not kept:** a host refuses a call whose handler needs a journal while other actors' journals will take too long. It goes by the Saves that they owe, times the recent gap between answers. `experiments/journalqueue` has it for both SDKs.
On real processes, 48 calls at once each wrote 16 MiB, over HTTP, to one shard of three nodes. All shared five cores of a busy machine. Each cell is one run: served, refused, and failed otherwise.

| Refused once the others need | Go host | TypeScript host |
|---|---|---|
| Never | 48, 0, 0 | 0, 0, 48 |
| 1.25 s | 3, 45, 0 | 3, 45, 0 |
| All the time that the call has left | 12, 36, 0; 10, 38, 0 | 9, 39, 0; 9, 39, 0 |

So the collapse is real, and needs no surge of requests. The rule prevents it, but also refuses most of a burst that would have been served.
Nor was it enough in the simulator. With 1.25 s, 3 of 9 seeds still had a call time out or end in doubt, against 7 without it. A limit by each Save's round trip refused even the calls that set up those seeds.
A call that is refused after its handler has run also needs a fence, or its repeat stays in doubt.

**Half of a fix.** Journals now [end oldest first](large-writes-all-end-together.md), so a host serves as much of a burst as it has time for. The rest time out, and their journals go on.
So under lasting overload the line grows until every call is late. The other half would refuse a call that has spent half of its time in that line.
A host would have to keep a finished handler's writes unapplied meanwhile. That has not been tried.

**Test.** `TestASurgeOfWritesThatEachTakeManySavesTimesNothingOut`. Its parts are too small to be bulky, so they take no turns, and the half above does nothing for it.

Its first form was wrong. With parts of 1 KiB the average call takes the node 29 to 35 ms, and not the 8 that it assumed. So its "light" load after the surge kept the node 99% busy or more:
offered for 15 s with no surge before it, 215 to 359 of about 500 calls failed or took over half a second. It also asked for at least 300 calls and alarms in a time that holds about 187 calls.

It now reckons with 32 ms, and gives no credit for pages and journals. Its seeds, its surge and its limits are the same. `TestALightLoadOfWritesThatEachTakeManySavesIsServed` shows that the light load passes by itself.
After the surge all three seeds still fail, so the bug is real:

| Seed | Timed out, or refused in doubt | Served, of 187 | Slow or failed, 5 s after the surge |
|---|---|---|---|
| 2251937252638723 | 163 | 175 | 2 |
| 299770988638909322 | 191 | 24 | 5 |
| 156429855747901792 | 18 | 126 | 7 |

The mixed seeds keep this mixture, and still reckon with 8 ms, so about one in 1,500 of them fails.

The light load's test was wrong too. The 200 calls that wake its actors left their journals to the slow node, which got 221 Saves for 2 requests in the first half second, and was 1.6 to 2 s behind throughout.
So it began with a surge, and 7 of 24 neighbouring seeds failed once other fixes had shifted their courses. It now lets those journals end first, with the same seeds, load and limits, and all 24 pass.
