# A cut during a move leaves its actor stopped until the heal

**Fixed in part.** No design avoids it for every moment of a cut, but the second or so that is left of moves and destroys could be shorter.

## How it showed

An outside check of clients' records found it, and it was a known issue. Twelve moves began 25 ms apart, and their home was then cut off. 25 s later one actor answered on neither side.

## The cause

A home proposes the move of a stopped actor, and may not run it again until it knows the decision.

It also proposed without looking whether it still heard a majority. The mark shows one, but then comes a stop that may wait seconds for a handler or a hook, or a copy that takes minutes.
A cut in all that time left a destroyed actor stopped, and a moved one too if its target was on the same side.

## The fix

A home gives a change up, and serves the actor again, unless it has heard from a majority in the last 1.25 s. They renew twice a second. Nothing has been proposed then, so this is an ordinary rollback.

It costs a retry if a majority is silent for that long without a cut. A destroy's hook may then run twice, as after any rollback.

## Why the rest stays

Take any design in which a move ends with the new home serving, and neither side ever serves beside the other. Number the messages that cross the line of the cut during one move, in their order of delivery, and let run *k* be the one whose lasting cut comes after *k* of them.
In run 0 only the old home can serve, and in the last run only the other side. Runs *k* and *k* + 1 differ by one delivery, so the side that sent it sees the same in both, for ever, and does the same.
If exactly one side served in every run, the receiver would do the same in both too, and the last run would be like the first. So in some run neither serves. A destroy is alike, with the key's next actor on the other side.

Here that message is the claim: a lost claim and a lost answer look the same to the home. Another round trip before it would pass the test below, and only make another moment the bad one.
Nor may a later leader drop a saved intent: `ProposeMove` says why.

A cut in the last 1.25 s before the proposal still stops the actor, as does one in which the home hears and is not heard. Marking again after a slow stop would shorten that to a trip.
It was not built, since the claim would wait that round trip after its target's life and lease had been checked.

## The tests

In `internal/shard`, `TestAnActorServesInACutThatComesBeforeItsMoveIsProposed` and `TestAnActorServesInACutThatComesWhileItIsSlowToStop` pass. `TestAnActorServesInACutThatComesAsItsMoveIsProposed` is expected to fail.
