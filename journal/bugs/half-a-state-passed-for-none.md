# An actor with half of a state started empty after the next loss

**How it showed.** Mixed seed 5661957254906024608: an actor was told that it had all of its state as of 44.8 s, and had none.

**Cause.** Its home lost its disks, and its standby did so in the middle of the recovery. That left half of a state, and the actor was rightly held for a restore. An interrupted restore leaves the same.
A home sends nothing of such a state, so the next standby's watermark passed an actor of which it had no record. After another loss that was proof that the actor had never saved anything.
It started empty, and its first write would have shut its backup out. An actor that has lost all of its state was safe, since it sends an empty copy.

**Fix.** The home sends a revision below every other, `states.Lost`. A holder that has no record keeps it as a released copy, which recovery already takes for a sign of state.
An empty copy under the state's own number would have replaced a real one, which is still the best there is if a restore was replacing older state.

**Its neighbour.** In seeds 2757329495629844884 and 5621126821889084308 a scan probed the standby with the number of half an import. That can match no copy, and the simulator had excused it, but not if the import ended in the same commit.
The home no longer sends it, and the excuse is gone.

**Tests.** `TestAnActorWithHalfAStateNeverPassesForOneThatSavedNothing`, a mutant, and the seeds.
