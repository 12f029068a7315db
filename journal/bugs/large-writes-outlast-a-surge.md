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

**Tried, and not kept:** a host refuses a call whose handler needs a journal while other actors' journals will take too long. It goes by the Saves that they owe, times the recent gap between answers. `experiments/journalqueue` has it for both SDKs.
On real processes, 48 calls at once each wrote 16 MiB, over HTTP, to one shard of three nodes. All shared five cores of a busy machine. Each cell is one run: served, refused, and failed otherwise.

| Refused once the others need | Go host | TypeScript host |
|---|---|---|
| Never, as now | 48, 0, 0 | 0, 0, 48 |
| 1.25 s | 3, 45, 0 | 3, 45, 0 |
| All the time that the call has left | 12, 36, 0; 10, 38, 0 | 9, 39, 0; 9, 39, 0 |

So the collapse is real, and needs no surge of requests. The rule prevents it, but also refuses most of a burst that would have been served.
Nor was it enough in the simulator. With 1.25 s, 3 of 9 seeds still had a call time out or end in doubt, against 7 without it. A limit by each Save's round trip refused even the calls that set up those seeds.
A call that is refused after its handler has run also needs a fence, or its repeat stays in doubt.

**A fix** would have journals wait their turn, oldest first, and refuse only a call that has spent half of its time so. A host would have to keep a finished handler's writes unapplied meanwhile. That has not been tried.

**Test.** `TestASurgeOfWritesThatEachTakeManySavesTimesNothingOut`. The mixed seeds keep this mixture, so about one in 1,500 of them fails.

No admission control can pass all of that test. With parts of 1 KiB the average call takes the node 35 ms, and not the 8 that the test assumes. So its "light" load after the surge is 1.25 to 1.43 times what the node can carry.
Offered that load with no surge before it, each of the three seeds had 47 to 155 of about 260 calls fail or take over half a second. A fix needs a test whose rates follow that cost. The timeouts are Berth's fault at any rate.
