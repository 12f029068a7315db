# A release with --afresh never reached an actor that had failed over

This was not released. Seed 1045470665631278356 found it.

**Cause.** Such an actor's binding names no loss, so a release had to name the first life of its former home that the adopter had not met. But the adopter may already have met the life in which that home was rejoining from its loss.
No release named a later one, so the actor was never woken.

**Fix.** A release that names the former home's present life is enough. Any life since the actor came there would not do, since an old release would then stand for a new loss.

**Test.** `TestAReleaseWakesAnActorThatHasFailedOverAndLostItsState`.
