# A lone datacenter's deposed leader gives out a destroyed actor

**How it showed.** Seed 9570153510439715 broke P4. A new leader confirmed a destroy 0.2 s into its term. The deposed one then answered a get-or-create with that actor, 0.9 s later.

**Cause.** A new leader waits out its predecessors' freshness leases before it destroys or moves an actor. That wait was skipped when there is no other datacenter to hold one.
But a leader also holds a lease of its own, on which it answers for its home's actors with no commit.

**Fix.** Only a cluster of one node skips the wait, since no earlier leader can be running there. With three nodes, destroys wait for 2 s after an election, as in any other cluster.

**Test.** `TestALoneDatacenterWaitsOutItsLastLeadersLease`, and the seed.
