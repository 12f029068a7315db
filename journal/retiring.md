# Retiring a datacenter

<!-- topic: The protocol -->

The design had the operator evacuate the datacenter, stop it, declare it lost, release the hold and remove its nodes. Each of the last three was wrong for this use.
A declaration needs the datacenter to be silent, so the command could not finish by itself. A release would also accept an earlier, real loss there, and clear a hold that was set by hand. And only a datacenter's own first shard may remove its nodes.

So each shard decides two more versions of its record of [closed datacenters](evacuation.md).

1. **Leaving.** The datacenter is closed, and no change of voters may name it.
2. **Retired,** once it is lost or [emptied anew](bugs/retired-with-the-only-second-copy.md), has no vote, and the proposer has every decision of those who had yet to hear of step 1. Whoever learns this saves a declaration of loss, and drops that datacenter's frames for good.

## Why it is safe while the datacenter still runs

A declaration is dangerous because the home may still run its actors. This one has none, and can get none. Its gateways may still pass on calls, which other homes check, and its freshness leases lapse as in any cut.
It may have finished somebody's claim, so its feed may have a decision that only some have learned. That is why the retirement is a declaration and not only a mark: the survivors then survey each other, as after any loss.

The record keeps the datacenter's last real declaration beside the new one, and holds go by that. So a retirement holds no actor, and releases none.

The voters have a key of their own, so a vote could be given while the retirement is being decided. With two voters, that would stop creates for good. Step 1 is there to exclude it.
Refusing a vote to every closed datacenter would have been simpler, but an empty datacenter is a good tie-breaker.

## The roster

The first shard's decision removes the datacenter's nodes, and they stop as any removed node does. So that shard goes last. If it went first, the other shards would wait for ever to hear from a datacenter that is neither there nor lost.

## Left out

Two datacenters must stay. Going back to one voter would bring back [the sole voter's forks](bugs/founder-goes-back-to-being-alone.md), for a datacenter that is not the founder and has a history with others. A cluster can become one datacenter by [a restore into a new one](importing.md).
`declare-lost --without-majority` is left out too. If half of the voters are gone, new nodes under their names bring them back. If more are, the way back is a restore into a new cluster.

## The simulator

`TestRetirement` retires a datacenter amid additions, changes of voters and all the usual faults, and lets it run on for a while afterwards. With one shard its operator asks too early all the time.
Its first nine failures were all that operator's own: it called a change of voters back to a set with the leaving datacenter, or required a quorum to serve that included it.

## Under load

`experiments/growth.sh bin/berth grow 20000` grows one datacenter to nine and retires the first, with 350 checked operations a second throughout, on three cores of a busy machine. No operation failed and every promise held.
Each addition took 7 to 11 s, and the retirement, which moved about 20,000 actors, 15 to 17 s. An earlier run could not verify its writes, since a ninth of its final reads went to the retired datacenter; hence `berth bench --retiring`.
