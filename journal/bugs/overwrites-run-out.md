# A shard let only 1,000 intact actors be overwritten

It is what [only-copy-erased](only-copy-erased.md) left.

**How it showed.** An operator brought back writes from a copy that was set aside, with `berth restore --overwrite`. Once a shard had had 1,000 actors overwritten that it took for intact, it refused any other, however much later.

**The cause.** An overwritten actor must not run on a restore that was interrupted, so the shard listed it among its losses. That list is one record, which must stay small.

**The fix.** The list is gone. The note that a restore writes among the actor's state says the same, and the shard saves only that it has such actors (`shard/home/overwrite.go`).

**Tests.** `TestAnyNumberOfActorsCanBeOverwritten` in `internal/shard`. `TestAnIntactActorIsOverwrittenWhollyAndOnce` shows that an interrupted overwrite still holds its actor.

**Cost.** From its first such overwrite on, a shard looks for that note at each wake and each Save of an actor that has lost nothing. That has not been measured. `Losses` has a flag in place of the list.
