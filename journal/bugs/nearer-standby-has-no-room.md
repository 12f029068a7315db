# A home left a standby that worked for one with no room, and made no copies for ten minutes

A small shard moves to a nearer standby, which it judges only by its round trip. If that datacenter's disks were full, it refused every delta, and the home waited the usual ten minutes before it chose again. A loss of the home would have taken all those writes. No release had the bug.

| Option | |
|---|---|
| Ask the candidate whether it has room, before the move | Rejected for now. It would leave no gap, but needs a third outbound beside the standby's and the detour's. |
| Give such a standby 5 s to show that it takes copies | Chosen. The ten minutes spare a large seeding, and this shard has just been found cheap to seed. The datacenter is then marked as failed, and is not preferred again. |

At first only the leader knew that its standby was untried, so an election in those 5 s brought the ten minutes back. Such a stream now begins with all but 5 s of its saved patience used up, which needs no new field.

**Test.** `TestANearerStandbyThatHasNoRoomIsSoonGivenUp`, in `internal/shard`, failed before the fix.
