# One overwrite slowed its whole shard for good

**How it showed.** A cluster was being filled for a measurement, just after a restore to a time had been tried on it. It made 4,000 actors a second, and half of the node's CPU went to `Home.overwritten`.

**Cause.** Only a note among its state shows that an actor has been overwritten. Once a shard has had any overwrite, it looks for that note whenever it asks whether an actor has lost state: ten times for a wake, and once for each Save, in Pebble and on the leader's thread.
That was written for `--overwrite`, which is rare. Since the archive, overwrites are routine.

**Fix.** The table of states remembers the last few thousand copies that had no note, and an actor that runs remembers it too. A wake and five Saves read it once, and not 15 times.
That one read is still on the leader's thread. To be rid of it, a placement would have to say so, which is a new format.

**Tests.** `TestAnOverwriteCostsOtherActorsOneReadForEachWake`, and `TestANoteThatComesWithAStateIsSeen` with a mutant.
