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
