# A destroy skipped its hook while its leader's node kept the hosts out

**How it showed.** A tester of the core ran datacenters of 5, 1 and 1 nodes, and killed two of shard 0's replicas in the first, and all of the third. After 14 s a tenant destroyed 24 of the first's actors through the second.
The 14 whose shards had a leader were destroyed and no hook ran, though their host was alive and connected throughout.

**The cause.** The first datacenter's nodes were not current: they might have missed a revocation. Such a node drops its hosts' heartbeats, so their sessions end, while its shards may still lead.
The home took a kind with no session for one with no live host, as it [once did in a suspension](suspension-skips-destroy-hook.md).

**The fix.** The home already waited for 3 s from when its node let a namespace's hosts back in after a suspension. That time now also covers the node's becoming current, and is the present while it is not (`tenant/namespace/namespace.go: Suspension`).
A node that is not current also reports no suspension to its leaders, since it may have missed the end of one. The destroy then waits, and does not fail with the final `namespace_suspended`.

**Tests.** `TestHostsCountAsKeptOutUntilASetIsCurrent`, with two mutants, fails without the fix. `TestADestroyWaitsWhileItsLeadersNodeIsNotCurrent` shows what the home makes of that time.

**Attacked.** Another tester ran the script again, and found nothing worse.

**Cost.** If a kind has had the hook and has no host, its actors cannot be destroyed until their leader's node has been current for 3 s. A destroy that waits for 7 s is rolled back. Kinds that never had the hook do not wait. No format changes.
