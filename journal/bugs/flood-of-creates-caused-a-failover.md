# A flood of creates caused a failover

**How it showed.** Before any release. `region-loss.json` at full size, on 35 noisy machines, had 630 violations of P2 and P3. In the six that were printed, an actor that setup had left in eu-west answered from elsewhere, with its ID and the right count.
It had failed over during setup, which has no faults, and makes 300,000 actors a second. No log said so.

**Cause.** This is inferred. One node of eu-west failed 10,568 requests as `unavailable` in ten seconds, though it stayed ready, kept its shards and lost no link. That is what a gateway says when a leader's inbox is full.
A claim needs no vote from the slowest datacenter, so nothing slows the others' claims when that one falls behind. All nodes' frames shared one line of 32,768 there, and the Grants of its failover lease waited in it, or were dropped.
A home that is heard but has had no lease for 6 s is failed over, as it must be in a cut in one direction.

**Fix.** A Renew or a Grant takes a line of its own once the common one is full, or a second long. It did not always, since a Grant that passed the feed extended no freshness lease. Now it does, and [they pass after 20 ms](../classes-on-a-link.md).
Each failover is now logged with its shard, home and reason, as is a home's stopping for lack of its lease.

**A second cause.** It happened again on 144 machines, where ten shards of one node committed nothing for 17 s, probably because two disks stalled under setup's writes. That failover was right, and the benchmark was wrong to assume that its actors stay where it made them.
Setup now ends by finding each actor that can fail over, moves back those that have left, and says so in the report. The check is unchanged.
With a home frozen for 7 s during a small setup, 80 actors were moved back, and there was no violation. No automatic test does that.

**A third cause.** A leader whose store was far behind dropped those frames, on the guess that it could not use them before a commit anyway. But under a flood it is nearly always that far behind, though it commits all the time.
With commits of 0.4 s it lost its lease within 3 s. It now takes them as it does hosts' heartbeats.

**A fourth and a fifth.** A node whose flushes were behind took no writes for seconds at a time, and a leader with slow followers went on taking others' claims until its commits took 9 s. [Both are now slowed in time](../load-and-leases.md).

**What is left.** A failover from a full inbox was not reproduced on one machine.
In the same setup a leader of us-west took over 3 s to begin serving after a handover, and its hosts' leases lapsed. That was not looked into, and a silence so long can cause a failover too.

**Tests.** `TestAFloodOfClaimsCostsNoLease`, with the mutant `leases_wait_behind_claims`, `TestAHomeWhoseStoreIsFarBehindKeepsItsLease`, `TestAFailoverIsLoggedOnceWithItsReason`, `TestSlowFlushesSlowCommitsDownAndNeverStopThem` and `TestAFloodOfCreatesElsewhereCostsASlowHomeNoLease`.

`TestSlowCommitsAloneCauseNoFailover`, in which each of a home's commits takes 3 s, is expected to fail. No fix was built. The others could wait longer for a home that is heard, but its actors stop meanwhile, and a home whose disks have stalled for good would then miss the ten seconds.
