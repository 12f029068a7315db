# A shard that has lost its disks waits for a node that has left

This bug is open.

**How it shows.** [The simulator](../simulated-nodes.md) found it in about one seed in 150. A node has handed over its replicas and stopped, and the disks that noted its removal are lost before another datacenter has heard.
The empty disks wait for that node. `berth status` names it, and starting it or `berth dc vouch --off` ends the wait. Nothing is lost by it.

**Cause.** Two runs look alike to every node that is there, and to the other datacenters. In one the silent node holds nothing. In the other it is a voter, and has the only copy of the shard.

**Tried.** Empty disks went on without one silent node whenever the other datacenters were in reach. The test below passed, and so did every other test of the store.
It was taken out, since in the second run the shard then starts empty, and loses the writes that were not yet copied. No test had that run: `TestEmptyDisksWaitForANodeThatMayHaveTheOnlyCopy` does now, with the attempt as its mutant.

**What to try next.** A node that has handed over could keep answering until other datacenters have noted that. The runs would then differ. But no removal would end during a cut, which is far more common than the loss of every disk. This was only reasoned about.

**Test.** `TestAShardThatHasLostItsDisksDoesNotWaitForANodeThatLeft` is expected to fail.
