# A failover ended a hold for a restore

Found by a review of the documented limits.

**How it showed.** A home and its standby lost their disks, so an actor was held. After a failover its hook for lost state ran at the next call, and could shut its backup out.

**The cause.** A hold follows from the losses that a binding names, and a failover names none.

**The fix.** An actor that has failed over, and has no state from a copy, is held until its former home's loss is released.

**What lost.** The adopter cannot name that loss in the binding, since it may not know of it.

**Cost.** Such an actor needs the release that it would have needed at home.

**Test.** `TestAFailoverEndsNoHoldForARestore`.
