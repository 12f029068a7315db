# A corrupt store can take the room that its refill needs

This bug is open.

**How it shows.** A node sets its damaged store aside in `corrupt/`, on the same disk. If that has no room for two stores, the node is never ready, and its shards go on with one replica fewer.
`berth status` names the folder to move. The node carries on by itself once that has gone.

**Cause.** Berth never erases what may be the only copy of a commit, and the node cannot know that this is none. A replica learns that its shard went on without some of its writes by comparing its log with the leader's, and a damaged log cannot be trusted for that.
Healthy peers prove nothing either: they may have come back on older disks while this node was away.

**Tried.** A node with no room opened the corrupt store only to compare it, and deleted it if all of this held for every shard:

- Its log could be read, and reached as far as its data.
- Two other voters vouched for a history that included the end of that log, and their own logs reached it.

That ended the wait, and the expected failure below passed. It was taken out, because it deleted the only copy of acknowledged writes in the second run below.

**Why no such rule is safe.** Take two runs in which A's store is corrupt, and B and C serve with logs that cover A's. In the first, B and C are intact.
In the second, each has a damaged block that holds an old value, whose entry has long left the logs, and A's copy of that value is intact. Damage is found only when it is read, so every answer to A is the same in both.
The first thing to read all of a peer's data is the refill, which needs the room. A must delete in the first run to get on, and must not in the second.
Nor is the second far-fetched: a bug or shared storage that has damaged one replica is likely to have damaged others.

Peers could read all their data first, which needs a new exchange between nodes. That would still not help if the damage is in the log, since nothing then says which writes the store had.
That exchange was designed and not built: two voters read all their data while they vouch for a history that has the end of the corrupt store's log, and only then is the folder deleted. It is what to try next, with an outside test before it ships.
Two ways that delete nothing were only reasoned about. A peer could take the folder, but peers are usually as full. The replicas could be rebuilt on a fourth node, as `berth node remove` has them be, but a datacenter of three has none.
Waiting costs a replica until an operator moves a folder, and a wrong deletion costs data.

**Tests.** `TestACorruptStoreIsRefilledThoughItsDiskHasRoomForOnlyOne`, which is expected to fail, and `TestARefillGoesOnOnceTheCorruptStoreHasBeenTakenAway`.
`TestACorruptStoreIsKeptThoughItsPeersSeemToHaveEverything` is the second run, and failed with the attempt.
