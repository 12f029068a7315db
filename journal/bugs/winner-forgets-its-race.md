# A key can get two actors if the winner of a race for it forgets that

**This bug is open.** A reading of the documents found it among the guarantees' assumptions. It has been shown only in the explorer of `internal/shard/consensus`.

**How it shows.** A and E claim one key. A restarts, and E wins with the votes of C and D. D is then lost, and E's disk goes back to before its win, by so little that nobody notices. A recovery can then decide A's claim, though E's was acknowledged.

**Cause.** What is left has two votes for each claim, and both proposers are unsure of what they did. Only E's own record showed that it had won.

**No rule of recovery can mend it.** Take any design for five voters in which a claim is acknowledged after one round trip to just two others, as it must be to take one round trip with two datacenters down.
In both runs below A and E claim at once. B hears A's claim and votes for it, and C does so for E's. Every message that is not named is delayed until the end.

| | First run | Second run |
|---|---|---|
| D hears, and votes for | E | A |
| Has two votes, and acknowledges | E | A |
| Restarts on its disk from just after it sent its claim | E, by a rollback; A, which had written no more | A, by a rollback; E, which had written no more |
| Is lost | D | D |

The winner cannot tell its run from one with no rival and two datacenters down, so it must acknowledge. Let its later messages be lost, and also the votes that were sent to the loser.
A, B, C and E then have the same disks and the same messages in both runs. Whatever they decide is wrong in one, and if they wait, they wait for ever.
So one of three things must go: one round trip with two datacenters down, a key that can be used again after such faults, or safety from this rollback. This does not show that no design avoids the bug. Those that give up either of the first two were built.

**What was built, and taken out.** Each is a few lines in `Instance.onPromise`, and was run only in this package's tests.

| Change | The bug's scope | What went wrong |
|---|---|---|
| A ballot waits if two unsure proposers are tied | Fails as `progress` | The key can never be decided. That also happens if E only restarts and loses nothing, which is safe and ends today. |
| With five voters, always go on to the second round | No conflict in 748,440 states; it fails only since no decision is fast | Every create takes two round trips: 150 to 300 ms for 75 to 150. |
| The fast path takes four votes of five, and waits for the fourth | Passes, in 98,277 states, as does `TestLostDataIsSafe` | With two down no lone claim ends without a timer, and some races do not. With all up, creates take 90, 130, 130 and 145 ms in the four datacenters that took 75, 100, 75 and 90. |

**Left to try.** The last, with the second round begun at the third vote and running beside the wait for the fourth, so that it needs no timer. A create would still take two round trips with two datacenters down, against the promise of one.
It needs a new argument for `canvass.choose`, since a proposer could then decide on the fast path after it has accepted.

**Test.** `TestARaceHasOneWinnerThoughThatForgetsItUnnoticed` shows it, and is expected to fail.
