# An actor that deleted its last entry after a failover looked lost

Found by an outside test of failover.

**How it showed.** An actor failed over with all its state. An alarm deleted its only value, and it answered `state_lost` from then on.

**The cause.** A host takes an adopted actor with no entries for one that has lost them. A recovery added an age against that, but only to a copy that was empty at the time.

**The fix.** Every complete copy gets an age if it has none. Any other state is marked, and its host saves the age when it clears the mark.

**What lost.** Sending `State.Lost` less often would let hosts say "no" of calls whose receipts are lost.

**Cost.** One entry of 9 bytes.

**Test.** `TestAnActorThatHasFailedOverMayDeleteAllItsEntries`.
