# A restart under load blocked a list of datacenters for a week

Found by an outside test of lists of datacenters.

**How it showed.** A home was restarted while its actors wrote, and nothing was lost. A later list that left out its standby failed for 7 days, since that had set copies aside.

**Cause.** It is [the same as after a move](restart-blocks-list-for-a-week.md). The standby lacked an actor's last Save from before the restart, so the next could not be applied, and the state was sent whole. Its generation had jumped, which the holder took for a possible loss.

**Fix.** A home that every datacenter has answered since its rejoin, and of which none has shown a loss, has every write of its actors' present stays. A holder of a later one would have been a witness.
It already said so when it released a spare copy. One rule now serves releases and whole states: the home names the stays of which the state has every answered write, and a copy from one of those is erased (`shard/standby/hold_records.go: wholeStays`).

**What is left.** A state that is sent whole while some datacenter has yet to answer the rejoin still has its copy set aside, since the home may have gone back. So does that of an actor which has lived through a loss in its present home.
`TestAWriteAfterACleanRestartSetsNothingAsideThoughADatacenterIsAway` shows the first, and is expected to fail. The holder's own answer to the rejoin may be enough there. That was not proved, and a mistake would erase an only copy.

**Cost.** `Delta` has a new field, which earlier releases neither send nor read.

**Tests.** `TestAWriteAfterACleanRestartSetsNothingAside`, and for the other direction `TestAWriteOnOldDisksSetsTheNewerCopyAside`.
