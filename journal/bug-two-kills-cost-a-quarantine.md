# Two hosts that are killed in a row cost a harmless actor 18 s

**Open.** A host is killed from outside, and the next is killed while it repeats the actor's call. The actor is then refused, as retryable, for 18 s.
The promise H5 allows only the few seconds that any host's death costs. The audit's scenario `mayhem` showed it.

**Cause.** Those two deaths look just like a call that kills its hosts. This is what is left of [innocent-quarantine](bug-innocent-quarantine.md).

**Fix.** None has been tried. A first quarantine lasts 18 s in order to outlast every retry of the call, so a shorter one would let real poison kill more hosts.

**Test,** which is expected to fail. `TestASecondKilledHostCostsAnActorNoMoreThanTheFirst` in `internal/sim`.
