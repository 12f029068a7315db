# A second loss hid that a backup had lost writes

Found by an outside test of the standby.

**How it showed.** An actor went on without a write that only a backup had, and was later recovered again. The restore said "newer" and exited with 0, where it should have named the actor.

**The cause.** A loss's note replaced the last one, which alone said where the gap was.

**The fix.** Each note lists the last four gaps.

**Cost.** About 30 bytes in the note for each.

**Test.** `TestARestoreNamesAnActorThatNeededItThoughThatWasRecoveredSince`.
