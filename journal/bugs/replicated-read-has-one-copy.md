# A read said `replicated` long after the second copy was destroyed

Found by a review of the promises, and shown on real processes by an outside test.

**How it showed.** An awake actor of a replicated kind was only read. Its standby was destroyed, and 55 s later its reads still said `replicated`. Without its home it had no state.

**The cause.** A host answers reads by its last confirmed copy, and only a write or a wake asked again.

**The fix.** Once a standby has been out of reach for 3 s, the home has each awake actor of such a kind copied to another datacenter, and stops those that cannot be (`home/recheck.go`).

**What lost.** Asking for each read costs each a round trip, and the standby could still die while the reply travels. Stopping every such actor would close bound sockets while other datacenters could take the copy.

**Cost.** Such a kind no longer answers reads in a cut of over 3 s. A standby that is away costs one scan of the placements, and a whole copy of each awake actor.

**Test.** `TestAReplicatedKindsReadsDoNotRestOnAStandbyThatIsGone`. The simulator has lost its excuse for this.
