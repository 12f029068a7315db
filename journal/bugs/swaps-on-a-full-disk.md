# Three bugs of swaps on a full disk

A second reader found them in [swaps](../swapping-states.md) before those were merged. The simulator's states are too small to be trimmed, and 471 mixed seeds with faults aimed at swaps showed none.

**An actor started empty after a failover, with no sign of a loss.** A full disk had trimmed its overwrite, so its former home kept no copy. That home came back while the standby was out of reach, and vouched in its place. Having no record meant that the actor had saved nothing.
Now it keeps a released record with the staged state's revision. A search that sees one is not complete: it waits for the standby, and the actor's hook is told.
Not to trim an actor that fails over would spare that hook, but could keep the disk full for good.

**A swap never ended.** Its last page filled the disk, and the leader changed. With no next key, the range to trim was empty, and the end waited for room. Now the range reaches to the last entry.

**A recovery kept the disk full.** There was room for one and a half states. It staged pages until the disk was full, stalled for 15 s, was erased, and began again. The disk was full for 111 s of 120, for every actor on it.
Now a recovery that is to be staged does not begin until the copy's stated size fits, and its callers are told how much is lacking. A former home's copy states no size, and is fetched as before.
To write in place would serve the actor, as it did before swaps, but would risk its only other state.

**Tests.** `internal/shard/swap_space_test.go` has one for each. The first has a mutant.

**Expected to fail,** for what is left: `TestARecoveryNeedsRoomOnlyForTheStateThatItBrings`.
