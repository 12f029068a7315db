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

**Tried next: the peers read all their data first.** A full node with a corrupt store set a flag in its questions. Each peer then scanned the shard once, and said in its answers that it had.
The folder was deleted once, for every shard, two such voters vouched for the epoch of the corrupt store's log, and had logs that ended no earlier. It was about 100 lines.

| How a peer scanned | The expected failure | The second run |
|---|---|---|
| With the ordinary reader | Passed | Failed. That reader stops the node on damage, so the question took down a peer that was serving. |
| With one that only returns its error | Passed | Passed, and the folder was kept. |

It was taken out all the same, since it deletes, and its proof has holes. These come from reading, and no test has shown them:

- A log that ends later, in a later term, need not include the corrupt one's last entries. Those may have been acknowledged, which is why a replica [sets them aside](../../internal/store/setaside.go). The peers must be asked for the term at that very index.
- A scan may be served from the block cache, and so say nothing of the disk. A test that damaged the peers' files after a first scan did not bring that about.
- The flags changed the packets between replicas, which 0.2.0 could not have read.

Nor does it help if the damage is in the log, since nothing then says which writes the store had. Only the three tests below were run with it, besides that one.
What to try next is the same exchange with those holes closed: an exact comparison of logs, a scan that bypasses the cache, and new kinds of item that wait for the cluster's version. It needs an outside test before it ships.

Two ways that delete nothing were only reasoned about. A peer could take the folder, but peers are usually as full. The replicas could be rebuilt on a fourth node, as `berth node remove` has them be, but a datacenter of three has none.
Waiting costs a replica until an operator moves a folder, and a wrong deletion costs data.

**Tests.** `TestACorruptStoreIsRefilledThoughItsDiskHasRoomForOnlyOne`, which is expected to fail, and `TestARefillGoesOnOnceTheCorruptStoreHasBeenTakenAway`.
`TestACorruptStoreIsKeptThoughItsPeersSeemToHaveEverything` is the second run, and failed with the first attempt.
