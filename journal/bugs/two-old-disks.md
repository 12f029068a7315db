# Two disks that went back by a moment passed for current

**How it showed.** Two disks went back by under a second beside a running third. Destroyed actors took writes, and one that had moved took them in two datacenters.

**Cause.** A running voter vouched for two restarted ones if they had all the commits that it had seen. They may have made commits that it never saw.

**Fix.** Nobody vouches for two. The shard is taken over, and asks the other datacenters before it serves. [The rule](../missing-voters.md).

**Tests.** `TestTwoOldDisksDoNotPassForCurrentBesideARunningReplica` and `TestLeaderDoesNotVouchForTwo` in `internal/store`; `TestADestroyedActorStaysDestroyedThoughTwoDisksGoBack`, `TestAMovedActorHasOneCopyThoughTwoDisksGoBack` and `TestALostWriteIsReportedWhileItsHostRuns` in `test/sim`.
The simulator no longer excuses a loss of under a second.

**Tests that were replaced.** `TestTwoRestartsBesideARunningReplica` is now `TestTwoRestartsBesideARunningReplicaAreSuspect`. Two mutants of the rule that has gone were deleted. The replacement was checked independently.

**Cost.** Two restarts at once cost a takeover and a rejoin, of some seconds. In a cut they wait for the heal, or for `berth dc vouch --cut-off`.
