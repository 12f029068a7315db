# A restart under load blocked a list of datacenters for a week

Found by an outside test of lists of datacenters.

**How it showed.** A home was restarted while its actors wrote, and nothing was lost. A later list that left out its standby failed for 7 days, since that had set copies aside.

**Cause.** It is [the same as after a move](restart-blocks-list-for-a-week.md). The standby lacked an actor's last Save from before the restart, so the next could not be applied, and the state was sent whole. Its generation had jumped, which the holder took for a possible loss.

**What was tried, and undone.** With each whole state, a home named the stays of which that had every answered write, and the holder erased a copy from one of those. It named the present stay if every datacenter had answered its rejoin and none had shown a loss, as it already does when it releases a spare copy.
The argument was that a holder of a later write would have been a witness. But a holder may have answered from other disks, so that [erased an only copy](returned-standby-erases-only-copy.md). A list that waits is the milder bug.

**Fix.** A home now [records the state that each jump began from](release-erases-only-copy.md), which rests on no witness, and names those with each whole state (`Delta.ancestors`). That page has the proof and the cost.
A holder of an earlier release ignores them, and sets its copy aside as before.

**Tests.** `TestAWriteAfterACleanRestartSetsNothingAside` and `TestAWriteAfterACleanRestartSetsNothingAsideThoughADatacenterIsAway`.
`TestAWriteOnOldDisksSetsTheNewerCopyAside` and `TestAHolderThatGetsItsDisksBackKeepsTheOnlyCopyOfAWrite` hold the other direction.
