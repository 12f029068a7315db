# An empty datacenter took running replacements for lost

**How it showed.** Seed 54201525202896874 of `TestMixedFeatures`. Two of three datacenters had each been declared lost and replaced, and served again. Then the third started on empty disks.
It finished its rejoin without one answer to its survey. It had forgotten its votes and voted again, so one version of a binding could have been decided twice.

**Cause.** A seat counts as lost until a life at or above the declared first life has been met. Declarations travel in five kinds of message, and were taken from any of them. Lives were taken only from some:
a rejoining shard ignored those in a Renew. So one Renew told it that both peers were lost, and not that both had been replaced, and it had nobody left to wait for.

**Fix.** Every message that carries declarations also carries the lives that its sender has met, and a shard takes in both together (`shard/directory/lost.go: learnLosses`).

**Tests.** `TestAnEmptyDatacenterDoesNotTakeReplacementsForLost` in `internal/shard`, whose two cases failed before, with the mutant `directory_takes_a_replacement_for_lost`. The seed is in `TestSeedsThatOnceFailed`.

**Cost.** `LossPoll` has a new field, and `LossReport` has seats in place of bare lives.
