# State is gone with its datacenter

**Closed, as far as a cut allows.** An actor's state was on three disks of one datacenter. If that was destroyed, all that was saved after the last backup was lost: 1,000 of 1,000 writes, in one trial. The binding survived, and the actor was told.
If most datacenters are lost, the bindings are too, and a backup can be restored nowhere, since a restore creates no actor.

**Why no fix is complete.** A datacenter that is cut off must go on taking writes for its own actors (P5). While it is cut off, none of those writes can reach another. If it is destroyed before the heal, they exist nowhere.
So no design keeps every acknowledged write through the loss of a datacenter and also keeps P5.

**Fix.** Outside a cut the loss is now bounded. Each home copies its actors' state to a second datacenter, which loses about a second of writes. A call that asks for `replicated` waits for that copy and loses none, at the price of a wide-area round trip,
and fails in a cut. After a declaration of loss the actors [come back by themselves](../recovering-from-a-copy.md). The README says which write gets what.

**What is left.** A `local` write from the last second, or from a cut that had not healed, is still lost, and that is now the promise. Nothing restores into a new cluster.

**Tests.** `TestAWriteAfterTheLastBackupSurvivesTheLossOfItsDatacenter` was expected to fail. It became `TestAReplicatedWriteAfterTheLastBackupSurvivesTheLossOfItsDatacenter`, in `internal/shard`, which destroys the home at the moment of the answer, and not a second later.
`TestActorsOutliveTheirDatacenter` does the same with real processes.

**Why no design avoids it.** Take two runs in which the home is cut off and then destroyed. In one a client writes during the cut, and P5 requires an answer. In the other it does not. No message leaves the home in either, so the survivors are the same, and must give the actor the same state.
Outside a cut the same goes for the time that a message takes to leave, since no `local` write may wait for another datacenter.

**Still open,** for that reason. `TestAnAnsweredLocalWriteOutlivesItsHome` shows it, and is expected to fail.
