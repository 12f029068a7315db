# A lazy actor stayed overcharged after its namespace was trusted again

**How it showed.** A namespace that has understated a size is charged for every byte that it writes, until `berth namespace set`. A lazy actor that overwrote 1 MiB eight times meanwhile woke with a size of 8 MiB, and kept it for good.
It could so reach `actor_bytes` with little stored, through another kind's fault.

**The cause.** Its host cannot count keys that it has not loaded. It goes on from the home's figure, which was the charge.

**The fix.** The placement also says how much of the charge its host did not declare. A wake, and a move that copies first, leave that out. To load such an actor whole once would have been simpler, but it may not fit its host.

**What that left.** If the lazy kind's own host had understated, or a node of 0.1.0 had overcharged, the figure itself was wrong. Every later host went on from it, so each audit distrusted the namespace again, or the actor stayed overcharged.
The home now adds up one moment of such a state through a cursor, compares that with the count of the same moment, and adds the difference to the present count (`shard/home/recount.go`).
It does so at the first Save under trust of an actor that has a surcharge, and whenever an audit finds more or less than the charge.

- An audit alone cannot do it. Its scan sees many moments, and so gives only a bound.
- The running host would declare its old count again, so a correction ends the generation. To keep the difference in the placement would spare that, but costs a field in every path that copies one, for something so rare.
- A state with a journal is skipped, since its host counts that as at the commit. The queue is in memory. After either, the next audit starts it again.

**Tests.** `TestALazyActorIsNotToldOfItsSurcharge`, `TestALazyActorsWrongSizeIsCorrected` and `TestARecountLeavesAnHonestLazyActorAlone`. In the simulator, whose hosts are honest, no size may ever be corrected.
