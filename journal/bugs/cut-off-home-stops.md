# A cut during a move leaves its actor stopped until the heal

**Open.**

## How it showed

An outside check of clients' records found it, and it was a known issue. Twelve moves began 25 ms apart, and their home was then cut off. 25 s later one actor answered on neither side.

## The cause

A home proposes the move of a stopped actor, and may not run it again until it knows the decision.

## Why it stays open

Before the proposal the home gives the move up, and serves the actor again. Once the claim has left, two runs look the same to the home. In one the cut took the claim.
In the other it took only the answers, and a majority has decided the move, whose new home is answering writes. A home that resumed in the first would resume in the second, and there would be two copies.
The majority cannot help in the first run, since it has not heard that the actor is stopped for good.

That leaves the two commits between the proposal and the claim's leaving. But the home has just heard from the target, so it cannot know of a cut by then. Another round trip before the claim would only move the moment at which a cut does this.

## The test

`TestAnActorServesInACutThatComesAsItsMoveIsProposed`, in `internal/shard`, is expected to fail. `TestAnActorServesInACutThatComesBeforeItsMoveIsProposed` passes.
