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

**A fix** would have a host limit how many of its actors write journals at once, and refuse the rest before they run. That has not been tried.

**Test.** `TestASurgeOfWritesThatEachTakeManySavesTimesNothingOut`. The mixed seeds keep this mixture, so about one in 1,500 of them fails.
