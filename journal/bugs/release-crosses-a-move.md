# A release that crossed a move left a replicated write in one datacenter

**How it showed.** Seed 441353867288903735 of `TestStandbyWithMixedFeatures`: a state that had been answered as `replicated` was in one datacenter, and none had lost data.

**Cause.** An actor had come back to a home that still held a copy from its time away. To release that, the home had its standby confirm the present state. Meanwhile the actor was moving to that very standby.
The confirmation and the move's last vote arrived in one turn. The home turned its state into a copy, as it does after any move, and the release, which waits for the end of the turn, then took that copy too.
It had the confirmed revision, and no beat, so it counted as below what the standby had. Until the new home had sent the state on, its loss would have lost the write.

**Fix.** The copy that an old home keeps has the home's present beat. Any confirmation from before the move is at or below that, and any from the new home has a higher revision.

**Tests.** `TestAReleaseFromBeforeAMoveLeavesTheOldHomeItsCopy` in `internal/shard/standby`, and that seed.
