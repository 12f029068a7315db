# State is gone with its datacenter

**Open.** An actor's state is on three disks of one datacenter. If that is destroyed, all that was saved after the last backup is lost. The binding survives, and the actor is told.
If most datacenters are lost, the bindings are too, and a backup can be restored nowhere, since a restore creates no actor.

**Why no fix is complete.** A datacenter that is cut off must go on taking writes for its own actors (P5). While it is cut off, none of those writes can reach another. If it is destroyed before the heal, they exist nowhere.
So no design keeps every acknowledged write through the loss of a datacenter and also keeps P5.

**What could be built.** Outside a cut the loss could be bounded. A standby copy in a second datacenter would lose about a second of writes. A write that waits for that copy would lose none, at the price of a wide-area round trip, and would have to stop waiting in a cut.
Either is a second replication protocol, with its own recovery, and neither has been tried. Nor has a restore into a new cluster.

**Test.** `TestAWriteAfterTheLastBackupSurvivesTheLossOfItsDatacenter` in `internal/shard`, which is expected to fail.
