# Actors fail over to hosts too old to run them

Found by an outside test of operations. A home was left with only an older host, and was then cut off. A caller's datacenter with that version adopted all 12 actors, which answered `no_host`, after the heal too.

**Cause.** `homeForOrphan` takes the home's last announced version for an upper bound.

**Fix.** A datacenter with no copy cannot know the actor's version, so it proposes only a home with the newest version that is in reach and allowed. If none of those is fit, it leaves the actor to the holder, which goes by its copy as before.
To go by the newest version that the home has ever announced lost: every shard would have to store that, for each kind and peer.

**Cost.** In the midst of a deploy, more actors fail over to the datacenters that have it.

**Test.** `TestAnActorFailsOverToItsOwnVersionThoughItsHomeWasLeftWithAnOlder`.
