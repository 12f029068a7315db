# A standby that got its disk back erased the only copy of answered writes

Found by an outside test of a fix. No release had it.

**How it showed.** A home and its standby both started on older disks, with no witness, and the actors wrote on. The standby was then given its right disk again, and erased all 24 copies that it should have set aside.

**Cause.** [The home vouched for its whole stay](restart-under-load-blocks-list.md), since the standby had answered its rejoin and shown no loss. That answer had come from the other disk.

**Fix.** That change was undone.

**The same mistake elsewhere.** [The release of a spare copy](release-erases-only-copy.md) went by the same word of the home's, and did before that change.

**Test.** `TestAHolderThatGetsItsDisksBackKeepsTheOnlyCopyOfAWrite`.
