# A busy shard's refill was thrown away and begun again for ever

**How it showed.** An outside test of the store emptied one of three nodes behind a slow link, under about 2,000 small commits a second. Each snapshot arrived whole, and none was installed. Nothing said so.

**Cause.** A leader kept at most 262,144 entries, even for a peer whose snapshot was under way. The bound on segments would have done the same a few minutes later, since a small commit takes a block of 4 KiB.
Reading found a third way: chunks were sent again every 500 ms, so on a link that took longer for one, the repeats crowded out the rest.

**Fix.** The log is kept for peers that make progress while what they lack is under the old bound in bytes, the disk has room, and its index fits in half as much memory as the cache, or 32 MiB (`store/retain.go: trim`).
That is at least a million entries, and 16 million for each GiB of cache. The wait before a resend doubles, and follows the measured time of a chunk, and no transfer is given up while repeats still arrive. A snapshot that is thrown away is logged.

**Options that lost.** No bound at all lets a slow peer run its leader out of memory. Spacing out commits as the bound nears makes callers pay for a faulty node.

**Tests.** `TestASlowRefillOutlastsManySmallCommits`, `TestChunksThatAreSentAgainDoNotChokeASlowLink`.

**Cost.** That memory, and disk space that is otherwise free, during a long refill.

**What stays.** On a link that is slower than the writes, only slowing the callers could end a refill, and they are promised not to pay for a faulty node. `TestARefillEndsThoughItsLinkIsSlowerThanTheWrites` is expected to fail.
A replica must receive every new byte, so if those come faster than its links carry them, it cannot catch up unless the writers are slowed. Two ways round were built on the store's simulator, and taken out:

- The leader slowed down for any follower that gains ground, and not only for one that manages half of the demand. The refill still did not end, since nothing is slowed during the snapshot, and `TestLeaderSlowsOnlyForAFollowerThatCanAlmostKeepUp` failed: 878 batches were refused for a faulty node.
- A leader whose snapshot had been overtaken handed over, in case only its own link was slow. The expected failure passed. But the lead went back to the preferred node, and the follower fell behind again.
  In five minutes that cost 29 elections and 29 snapshots, and the follower was ready for 42% of the time. It would need a lasting record of slow links, and does nothing for a node whose links are all slow.

The bound of about a million entries is that of the log's index, which is in memory. Keeping its older part on the disk would lift that. This was only reasoned about.
