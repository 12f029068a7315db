# A failover accepted a loss that no operator had

Found by an outside test of failover.

**How it showed.** An actor with older state and no hook rightly answered `state_lost`. After a cut it served in another datacenter, with one of its five writes.

**The cause.** Every adoption counted as accepted, which dates from when each followed a declaration.

**The fix.** Only a declaration accepts. A complete copy keeps its note, and so the lives that a release must name. A failover that is not complete names its former home's loss. See [the rule](../notes-travel-with-copies.md).

**What lost.** Changing only `Accepted` would strand every restored or imported sleeper that fails over.

**Cost.** After a failover that may have lost writes, a kind with no hook waits for a release.

**Test.** `TestAFailoverAcceptsNoLoss`. The simulator no longer takes a failover for an acceptance.
