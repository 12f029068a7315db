# A declaration before the failover told blank actors of a loss

Found by an outside test of leads from a review.

**How it showed.** A home was declared lost before its lease had ended. Actors that fail over, and had never written, ran their hook for lost state.

**The cause.** The lack of a copy counted as complete only with no `LostLives`, which this very declaration sets.

**The fix.** Only a loss from before the adoption counts.

**Cost.** None.

**Test.** `TestABlankActorWhoseHomeIsDeclaredLostBeforeItsFailoverHasLostNothing`.
