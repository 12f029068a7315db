# A cut-off datacenter refuses calls that name a home added meanwhile

**How it showed.** Seed 562949961841672 of `TestGrowth` broke P5, at `bd12f7b5`. A datacenter was cut off 3 ms after another had been added. A call to one of its own actors named the newcomer as the home, in case the actor had to be created, and failed with `unknown_home`.

**Cause.** A gateway checks the name before it looks for the actor, and cannot tell a datacenter that it has not heard of from a misspelling.

**Still open.** Checking the name only when an actor must be created would mend this, but a misspelling would then pass until the first create.
Nothing is lost. A newcomer serves only once every datacenter has heard of it, so this meets callers who name it before `berth dc add` has said that it serves.

**Test.** `TestACutOffDatacenterServesItsOwnActorWhateverHomeACallNames` is expected to fail. The checker does not excuse this, so about one fresh growth seed in 5,000 fails too.
