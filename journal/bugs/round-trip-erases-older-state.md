# A home that went back to before a round trip erased its actors' older state

Found by an outside test of copies that are set aside. 0.2.0 has it too.

**How it showed.** With the standby off, 20 actors wrote, and their home's disks were snapshot. The actors moved away and back, and the snapshot was put back. Within 5 s, before any release, their writes were in no actor and no salvage. The actors were told of a loss. The snapshot itself, if kept, still had the writes.

**Cause.** The home [keeps the state of the earlier stay as a copy](returned-home-erases-moved-actors.md), and is then asked whether that may go. `shard/standby/release.go: needsNoCopy` does not ask whether the home has any state of the present stay. It confirms the revision of no state, which has the generation of the last move and so seems to continue the copy.

**Test.** `TestAHomeThatGoesBackToBeforeARoundTripKeepsTheOlderState` shows it, and is expected to fail.
