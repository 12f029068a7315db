# A change to a nearer standby failed replicated calls

**How it showed.** Before any release, in the trace of seed 3170534275107782670, [whose queue had been enlarged](../changed-tests-failover-and-large-state.md). Five seconds after an evacuation was cancelled, the home left a standby that it had half seeded, and began again at the nearer one while calls waited.

**Cause.** A shard took 64 MiB to be cheap to seed, whatever its window. But a window is half of the shard's queue, and three nodes of 16 GiB give each of 120 shards a queue of about 1 MiB.
With that queue, an actor of 60 MiB and a round trip of 100 ms, 10 of 60 replicated writes failed in the shard's tests, though every datacenter was well.

**Fix.** Cheap now means 16 windows, which is still 64 MiB at the largest. A shard with more keeps its farther standby.
Using the former standby as a detour, as an evacuation does, would end even the short wait. It lost because the home would have to remember that standby across an election.

The seed still fails with its tiny queue, for another reason: its standby had lost its data.

**Test.** `TestANearerStandbyIsNotTakenIfCallsWouldFailMeanwhile`.
