# A `bad_request` from a handler showed state that had no copy

Found by an outside test of failover.

**How it showed.** In a cut, a `replicated` call got the final error `bad_request: taken by ada` at once. After the home's loss the seat was free.

**The cause.** The gateway held a reply only if it was a success or an `actor_error`.

**The fix.** It holds every reply that names a state, as all do that a handler has produced.

**What lost.** A longer list of codes would miss the next one.

**Cost.** Such errors wait for the copy, as results do.

**Test.** `TestAReplicatedReplyWaitsForItsCopy`.
