# A failover lost an answered write, once its holder's name had been taken back

**How it showed.** Failover seed 873698362072747236, one in about 15,000: an actor went on with no state and no sign of a loss, though it had answered a write.

**Cause.** A search spares the datacenters that are out of reach, unless the former home has named them as holders. A home takes a name back once its standby has all of its state.
Here the home came back after its actor had failed over, and before that had been recovered. It no longer had the actor, so its new standby soon had "all", and it took back the name of the one datacenter with the copy.
That was out of reach, so the search went without it, and took what it found for complete.

**Fix.** A home takes names back only while it holds its lease, since none of that lease's actors can have left then, and it says which lease that was. For an actor of an earlier one, every datacenter counts as a holder.
To keep the old names for each lease would spare more, but only in a failover that has outlasted its home's return.

**Its sibling.** In seed 873698366367711694 a lease ended just as its home came back, and the standby was then cut off. The actor stayed unavailable for as long, though its former home was in reach with the newest state.
A search that lacks a holder now asks the former home in its place, if it hears it. It is complete if that vouches for its disks, and widens as before if not.

**Tests.** `TestANameThatIsTakenBackStillCountsForAnActorThatHasFailedOver`, `TestAFormerHomeThatIsBackStandsInForItsStandby`, a mutant, and both seeds.
