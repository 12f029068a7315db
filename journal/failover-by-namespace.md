# Judging a failover by namespace

<!-- topic: The protocol -->

## The problem

Copies are made by namespace, but a failover kept its books by home: one set of named holders, and one word that everything had been copied since the last upset.
So one namespace's list of datacenters, even with no actor, could stop every failover of a home. See [a list with no standby](bugs/pinned-namespace-blocks-failover.md), [a former list](bugs/old-list-blocks-failover.md) and [a list without the home](bugs/foreign-list-blocks-failover.md).

## The rule

Each actor keeps the test that it had, applied to its own namespace.

- **A namespace with no actor in the home is never behind, and names no holder.** A standby would be seeded with it at once, so having none changes nothing. The shard knows that from its own bindings: it counts no live actor of the namespace, or has met a list that leaves it out. While it may yet regain bindings after a rejoin, every namespace counts.
- **A home's word that it is copied may leave namespaces out.** One with actors whose setting the node has yet to hear is left out. A voter saves that word with the lease and life at which it was given, so it never covers an actor that had left before. It has fields of its own, which 0.2.0 ignores and so goes on doubting.
- **A name belongs to a namespace.** A write counts once a majority has saved the holder for that namespace. Names are taken back as before, by replacing them all. A namespace that has caught up gets its standby's, and one that is behind gets every datacenter's.
- **A lease ends if that helps some namespace.** The others' actors stay with their home.

## What lost

- **Skipping a namespace that can have no standby.** Once its list changed, its actors would fail over empty, and pass for complete.
- **Skipping one with no actor that fails over.** Recoveries of other kinds read the same doubt, and would resume tasks on older state.
- **Names by list.** After a change of list, the new list's holder has nothing, and would pass for proof that nothing was saved.
- **Letting a namespace that is behind keep the names that its home remembers.** The home's disks may have gone back, and it would then take back a name that it had forgotten. Every datacenter's name needs no memory. The price is that such a namespace needs them all until it has caught up, so names first wait 3 s for all to.
- **Dropping unused streams.** That mends only the former list, and a saved stream also tells `Keep` that the standby may be on.

## What it costs

Up to 16 names in each Renew and Grant, past which the old rule applies, which is safe. Renews also list the namespaces that are behind, [64 in each on average](bugs/many-lagging-namespaces.md).
Names by namespace wait for cluster version 3, since a leader of 0.2.0 would acknowledge a name for all, and leave an earlier scope on disk.
The first replicated write of a listed namespace in a shard may wait one more round trip.
