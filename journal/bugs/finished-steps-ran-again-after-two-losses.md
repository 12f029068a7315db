# A replicated kind's finished steps ran again after two losses

This was not released. It took 1,500 fresh seeds of `TestFailover` (864691712571397654), but needs no failover.

**Cause.** On older state tasks fail, except those of a replicated kind that has been given "the newest copy". That meant the newest that was left.
An actor moved, and its new home and that home's standby were both wiped. The first home still had the state from before the move. The actor was told of its loss, but its tasks went on from there.

**Fix.** Every shard already knew, for failovers, whether it had rejoined or seen a declaration since a home last had all of its state copied. Every search now asks that, and the host is told of the newest copy only if nobody has such a doubt.

**The price.** A restart of a whole datacenter counts too, so tasks may fail with `state_lost` though their copy was whole. Counting only the losses that had been witnessed would miss a standby that went back by less than a beat, whose only witness was the lost home.

**Test.** `TestACopyIsNotCalledTheNewestIfANewerMayHaveBeenLost`.
