# One replicated call made a whole kind wait after a restart

Found by an outside check of clients' records.

**How it showed.** A home restarted with its standby away. All 8 actors that had never had a replicated call failed as `not_replicated`. 0.2.0 served them.

**Cause.** [The wait for a holder](rollback-drops-replicated-write.md) went by kind.

**Fix.** A home names each key to the majority, so only those actors wait (`shard/directory/promises.go`).
Names can now come faster than a round trip, and only the latest list could be agreed, so none would have been. An earlier list now counts too.

**Cost.** Each actor's first replicated answer waits for a majority, while its copy is made, and for up to two round trips if other names are under way. It fails while a home and its standby are cut off from the rest.

**Why that failure stays.** Suppose that such a pair answered. The home then goes back to disks from before the cut, and rejoins the others while the standby is away.
All that it and they know is what they would know had it only been switched off for that time. So either it serves, and drops a replicated write, or every restart stops every actor. P5 excepts replicated calls and not `local` ones, so the replicated call gives way.

**Tests.** `TestAnActorWithNoReplicatedCallServesAfterARestartWithItsStandbyAway`, `TestAStreamOfNewNamesKeepsNoneWaiting` and `TestOldDisksWaitForAHolderThoughThereAreTooManyActorsToName`. The checker of P5 no longer excuses the wait of an actor that had only `local` calls.

**Still open.** The list is sent whole, so it has at most 512 keys, and further names stand for kinds. `TestAnActorWithNoReplicatedCallServesThoughManyOfItsKindHaveHadOne` shows that, and is expected to fail.
A flag in the binding would have no limit, but costs each actor a round of consensus, during which it is stopped. A kind that was once replicated still waits for every datacenter.

**Built, and taken out.** Past 512 keys, a kind's name stood only for the keys whose bits were set in a filter of 1 KiB. The test above then passed, and still failed at 30,000 names: half of a kind waits after about 6,200.
But `TestOldDisksWaitForAHolderThoughThereAreTooManyActorsToName` failed. Each further actor's first replicated answer needed a majority, so a home and its standby that were cut off refused calls that they answer today. That trades one wait for another, and only moves the limit.

One more design was worked through, and not built. A mark in each peer's record of the key, with no consensus, has no limit. But a peer that loses its disks must be given every mark again before it counts, where today one message does that, and a mark that is missed drops a replicated write.
