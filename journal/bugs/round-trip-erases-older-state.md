# A home that went back to before a round trip erased its actors' older state

Found by an outside test of copies that are set aside. 0.2.0 has it too.

**How it showed.** With the standby off, 20 actors wrote, and their home's disks were snapshot. The actors moved away and back, and the snapshot was put back. Within 5 s, before any release, their writes were in no actor and no salvage. The actors were told of a loss. The snapshot itself, if kept, still had the writes.

**Cause.** The home [keeps the state of the earlier stay as a copy](returned-home-erases-moved-actors.md), and is then asked whether that may go. `shard/standby/release.go: needsNoCopy` does not ask whether the home has any state of the present stay. It confirms the revision of no state, which has the generation of the last move and so seems to continue the copy.

**Fix.** A home that has no state of an actor releases no copy of it but the empty one (`lacksState`). Once the actor goes on, its generation has jumped, and the release sets the copy aside. The change only withholds releases.
A first version did so after an adoption too. That hid the rule which keeps copies until a recovery has ended, and its mutant survived, so adoptions are left to that rule.

**Cost.** The copy takes room, and can block a list of datacenters, while the actor is held and for 7 days after it has gone on.

**What that left.** The actor does not get the older state back by itself. While it is held, the copy is not yet set aside, and a salvage does not show it: salvage after the release, [within 7 days](set-aside-copy-expires.md).

**Test.** `TestAHomeThatGoesBackToBeforeARoundTripKeepsTheOlderState`.
