# A host's saved parties stopped a node

**How it showed.** A host saved 4,096 parties of WebSockets for each of 2,500 actors, and left. The node held 1,250 MiB of a budget of 512, and refused every namespace's requests,
through a suspension and a restart. It refused the operator's destroys too.

**Cause.** Every leader keeps each saved party in memory until its host closes it. One Save's parties were bounded, and their sum was not.

**Fix.** A party that a gateway follows for has real sockets, which are limited already. So a leader counts the memory of the *absent* ones, for each namespace (`shard/outbox/outbox.go: HasRoomFor`).
At the limit it takes no Save that adds to them, and no move that brings some. As with any Save that is refused, the generation ends, and the actor goes on from what is saved.

**Tests.** `TestAbsentPartiesAreBounded` in `test/hostile`. On a cluster, in the soak, `TestAHostsSavesCannotStopANodeForGood`.

**Cost.** With 4 GiB and 12 shards the limit is about 18,000 actors in each shard. An honest namespace reaches it only if more than that have lost their gateways at once, or their leader.
Until those have been followed again or swept, a connect that needs a new party fails, and costs its actor a generation.

**Found by an attack on the fix.**

- A host could list one followed party 4,096 times, and none of the copies was counted. A Save that names a party twice is now ignored: `TestAPartyIsKeptOnlyOnce`.
- A host could save each party only once it was followed, and never close it. With one socket at a time it then passed the limit without end.
  At the limit no Save now adds a party of either kind: `TestPartiesThatLoseTheirSocketsAreBounded`.
- A node whose memory was exhausted refused every request, and so the destroys that would have freed it. A gateway now lets 64 of each namespace's in at a time: `TestAFewDestroysPassWhenMemoryIsExhausted`.

**What is left.** Parties that lose their sockets are counted only then, and so may pass the limit by as many as had sockets when it was reached.
