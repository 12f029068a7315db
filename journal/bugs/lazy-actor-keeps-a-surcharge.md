# A lazy actor stayed overcharged after its namespace was trusted again

**How it showed.** A namespace that has understated a size is charged for every byte that it writes, until `berth namespace set`. A lazy actor that overwrote 1 MiB eight times meanwhile woke with a size of 8 MiB, and kept it for good.
It could so reach `actor_bytes` with little stored, through another kind's fault.

**The cause.** Its host cannot count keys that it has not loaded. It goes on from the home's figure, which was the charge.

**The fix.** The placement also says how much of the charge its host did not declare. A wake, and a move that copies first, leave that out. To load such an actor whole once would have been simpler, but it may not fit its host.
If the lazy kind's own host was the one that understated, its figure is still wrong, and the next audit distrusts the namespace again. One wake as a kind that is not lazy corrects that, as it does a charge that 0.1.0 has left.

**Test.** `TestALazyActorIsNotToldOfItsSurcharge`.
