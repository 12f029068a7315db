# A corrupt store can take the room that its refill needs

This bug is open.

**How it shows.** A node sets its damaged store aside in `corrupt/`, on the same disk. If that has no room for two stores, the node is never ready, and its shards go on with one replica fewer.
`berth status` names the folder to move. The node carries on by itself once that has gone.

**Cause.** Berth never erases what may be the only copy of a commit, and the node cannot know that this is none. A replica learns that its shard went on without some of its writes by comparing its log with the leader's, and a damaged log cannot be trusted for that.
Healthy peers prove nothing either: they may have come back on older disks while this node was away.

**What was considered.** Deleting the folder once its peers serve fails for that reason. Comparing what can still be read says nothing of the damaged part, which may be the end of the log.
It could clear a store whose log is whole and whose damage is in a table. That needs a replica that is opened only to be compared, and was not built. Waiting costs a replica, and a wrong deletion costs data.

**Tests.** `TestACorruptStoreIsRefilledThoughItsDiskHasRoomForOnlyOne`, which is expected to fail, and `TestARefillGoesOnOnceTheCorruptStoreHasBeenTakenAway`.
