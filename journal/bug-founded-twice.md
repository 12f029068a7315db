# A shard that was founded again overwrote the only copy of its first history

**Open in a cluster of one datacenter.** Fixed in any other.

**How it showed.** A replica had moved to a fourth node, which was off. The three founders came back on disks from before their first start, or on empty ones with `--create`, and founded the shard again.
When the fourth returned, a snapshot replaced its data, with nothing set aside and no loss reported. If both logs were equally long it kept its data, and passed for a current replica.

**Cause.** A takeover draws a random epoch, so that two histories never share a term. Every founding is in epoch 0, and Raft took one history for the start of the other.
Founders waited for all the nodes but one, which shows that the shard is not running elsewhere, but not that it never ran. And they knew only of the nodes in their own files.

**Fix.** Founders wait for every node of the datacenter, and until other datacenters have confirmed that list (`store/rejoin.go: mayRunElsewhere`). Any node that has run the shard then tells them of its members.

**What remains.** With no other datacenter, founders cannot know of an added node that is off. A random epoch for each founding would let that node set its copy aside. The founders would have to agree on it, as in a takeover, without the shard being suspect. That has not been tried.

**Tests.** In `internal/store`: `TestFoundersWaitForANodeThatMayHaveTheOnlyCopy` and `TestFoundersWaitToHearOfAddedNodes`. `TestAnAddedNodeKeepsTheOnlyCopyIfTheShardIsFoundedAgain` is expected to fail.

**Cost.** A new datacenter serves no shard until all its nodes have started, and elects its first leaders only once most datacenters are in reach.
Founders whose disks have gone back wait for a node that is dead. Emptying those disks, which hold nothing, makes that an ordinary loss.
