# One restore from an archive broke its promise after disks went back, and the cause is not known

**How it showed.** The audit's scenario `archived 4`, in which a home's disks go back 8 s, failed with one violation of P1: an actor that was restored to a time was not as it had been then.
That was on `b0d1249f`, which has [the fix for that scenario's earlier failure](archive-takes-old-disks-for-the-present.md), with `SEED=595569` and a load average of 68 on 32 cores.
The run's record was deleted by mistake before it had been read, so it is not known which of P1's checks failed, or for which actor.

**Since then** four runs have passed, two of them with that seed. The scenario runs real processes, so a seed does not repeat its course, and those passes show only that it is rare.

**Read, with nothing found:** whether a rejoining shard can list its keys before it has learned its own actors; whether a patch can rest on a state from before a recovery; and how records of different datacenters are ranked.
A swap gives the state its new number only when it ends, so a listing during one shows the old number. `TestAnActorIsUnsettledUntilItsCopyIsInPlace` finds no fault there in a recovery. The swap of a restore that was killed has not been tried.

**To go on,** run `ONLY='^archived 4' audit/promises/run-all` on a loaded machine until it fails, and read the record.
