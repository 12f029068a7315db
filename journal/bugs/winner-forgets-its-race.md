# A key can get two actors if the winner of a race for it forgets that

**This bug is open.** A reading of the documents found it among the guarantees' assumptions. It has been shown only in the explorer of `internal/shard/consensus`.

**How it shows.** A and E claim one key. A restarts, and E wins with the votes of C and D. D is then lost, and E's disk goes back to before its win, by so little that nobody notices. A recovery can then decide A's claim, though E's was acknowledged.

**Cause.** What is left has two votes for each claim, and both proposers are unsure of what they did. Only E's own record showed that it had won.

**Left to try.** A winner could wait until a second datacenter has its decision. That costs every create another round trip, which the fast path exists to avoid. Nothing was built.

**Test.** `TestARaceHasOneWinnerThoughThatForgetsItUnnoticed` shows it, and is expected to fail.
