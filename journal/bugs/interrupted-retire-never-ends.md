# A retirement that was interrupted while it took the vote never ended

**How it showed.** An outside test of growth froze a node for a second, and stopped the command just then. Each repeat waited for ever: "has a vote in shard 1".

**Cause.** The status took the voters from shard 0 alone, and the command went by that.

**Fix.** A datacenter is a voter while any shard counts it (`node/status/growth.go: votes`). That also holds every shard back from the last step, so a cancellation stays possible.

**Test.** `TestARetirementTakesAVoteThatOnlySomeShardsStillGive`.

**Cost.** None.
