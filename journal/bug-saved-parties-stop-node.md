# A host's saved parties stopped a node

**How it showed.** A host saved 4,096 parties of WebSockets for each of 2,500 actors, and left. The node held 1,250 MiB of a budget of 512, and refused every namespace's requests,
through a suspension and a restart. It refused the operator's destroys too.

**Cause.** Every leader keeps each saved party in memory until its host closes it. One Save's parties were bounded, and their sum was not.

**Fix.** A party that a gateway follows for has real sockets, which are limited already. So a leader counts the memory of the *absent* ones, for each namespace (`outbox/outbox.go: HasRoomFor`).
At the limit it takes no Save that adds to them, and no move that brings some. The host repeats the Save.
An actor that has a few absent parties may still add some, up to two for each node. Its sweeps need Saves too, and would otherwise wait for ever behind the one that was put off.

**Tests.** `TestAbsentPartiesAreBounded` in `internal/hostile`. On a cluster, in the soak, `TestAHostsSavesCannotStopANodeForGood`.

**Cost.** With 4 GiB and 12 shards the limit is about 18,000 actors in each shard. An honest namespace reaches it only if more than that have lost their gateways at once, or their leader.
An actor that takes a new party then waits, with all its writes, until the others have been followed again or swept.

**What is left.** The exception lets a host go a few times over the limit. A node that is out of memory for another reason still refuses an operator's destroy.
