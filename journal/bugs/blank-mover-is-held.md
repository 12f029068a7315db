# An actor that had moved and never saved was held after two losses

Found by an outside test of leads from a review.

**How it showed.** Its home went back to old disks, and was later lost. It was held for a restore, though its standby showed that it had saved nothing.

**The cause.** The first recovery kept the blank state and renumbered it. That is just what a lost state looks like.

**The fix.** If the best copy is the blank state with which the actor arrived, the recovery takes that copy, as it would after a declaration.

**What lost.** Keeping the number would leave the actor awaiting recovery for ever.

**Cost.** None.

**Test.** `TestAMoverThatNeverSavedIsNotHeldAfterTwoLosses`.
