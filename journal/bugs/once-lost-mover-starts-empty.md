# An actor that was once imported started empty when its move was lost

Found by an outside test of leads from a review.

**How it showed.** Its next home went back to disks from before the move, and started while the old home was down. The actor took a write with none of its state.

**The cause.** A binding that moves an actor here with no pages is a rollback proof. That was off whenever `stateLost` was true, which it is for good after an import, an overwrite or a failover.

**The fix.** Only an adoption, or this home's own known loss, explains the lack of pages. At cluster version 1 `StateLost` still does, since release 0.1.0 marks its adoptions in no other way.

**Cost.** None.

**Test.** `TestTheLostMoveOfAnActorThatWasOnceOverwrittenIsReported`.
