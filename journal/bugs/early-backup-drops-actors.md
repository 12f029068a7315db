# A backup just after a rollback left actors out unnamed

Found by an outside test of leads from a review.

**How it showed.** A home came back on disks from before its actors were made. A backup that began at once exited with 0, and had none of them.

**The cause.** The backup had its own test of whether an actor awaits recovery, which took a setting that the node had yet to hear for "off".

**The fix.** It asks `recovery.Prospects`, as the recovery does, and so names each actor.

**What lost.** Refusing the whole backup would hold up the actors that lost nothing.

**Cost.** None.

**Test.** `TestABackupNamesALostActorBeforeItsHomeKnowsTheSetting`.
