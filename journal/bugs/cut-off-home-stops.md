# A cut during a move leaves its actor stopped until the heal

**Fixed in part.** No design avoids it for every moment of a cut, and about a round trip is left.

## How it showed

An outside check of clients' records found it, and it was a known issue. Twelve moves began 25 ms apart, and their home was then cut off. 25 s later one actor answered on neither side.

## The cause

A home proposes the move of a stopped actor, and may not run it again until it knows the decision.

It also proposed without looking whether it still heard a majority. The mark shows one, but then comes a stop that may wait seconds for a handler or a hook, or a copy that takes minutes.
A cut in all that time left a destroyed actor stopped, and a moved one too if its target was on the same side.

## The fix

A home proposes a move or a destroy only within 150 ms of a majority's acknowledging a Grant that it sent for the purpose (`shard/directory/rollcall.go`). A mark is such a Grant, and another goes out beside a move's last page.
So a quick change waits for nothing more, and a slow one for a round trip. It then takes its last step again from the start, so the target's life and lease are checked after that wait.
It gives the change up, and serves the actor again, once a majority has been silent for 1.25 s, or has not answered in 7. Nothing has been proposed then, so this is an ordinary rollback.

The first fix had only the 1.25 s. That missed a home which hears and is not heard, and [actors that follow their callers](../following-callers.md) made the window matter more.

It costs a retry if a majority is silent for that long without a cut. A destroy's hook may then run twice, as after any rollback.

## Why the rest stays

Take any design in which a move ends with the new home serving, and neither side ever serves beside the other. Number the messages that cross the line of the cut during one move, in their order of delivery, and let run *k* be the one whose lasting cut comes after *k* of them.
In run 0 only the old home can serve, and in the last run only the other side. Runs *k* and *k* + 1 differ by one delivery, so the side that sent it sees the same in both, for ever, and does the same.
If exactly one side served in every run, the receiver would do the same in both too, and the last run would be like the first. So in some run neither serves. A destroy is alike, with the key's next actor on the other side.

Here that message is the claim: a lost claim and a lost answer look the same to the home. Another round trip before it would pass the test below, and only make another moment the bad one.
Nor may a later leader drop a saved intent: `ProposeMove` says why.

A cut in the 150 ms before the proposal still stops the actor, as does one before its claim has been answered.

## The tests

In `internal/shard`, `TestAnActorServesInACutThatComesBeforeItsMoveIsProposed`, `TestAnActorServesInACutThatComesJustBeforeItStops` and `TestAnActorServesInACutThatComesWhileItIsSlowToStop` pass. `TestAnActorServesInACutThatComesAsItsMoveIsProposed` is expected to fail.
