# A former replica's copy keeps actors from being held for a restore

**Open.** A tester of the operator's tools saw it once, and a tester of recovery reproduced it on real processes.

**How it shows.** A fourth node is added, and a replica moves to it. Within 5 s, all three of the shard's disks are lost.
The shard goes on from the copy that the former replica still has. Its actors are told of the loss, but are not held. Those that were created since the move start with no state.
One write then makes a restore leave the actor as it is. If the disks are lost 20 s later, the same actors are held, and the restore brings them back.
A former replica that is down keeps its copy for as long as it stays down.

**Cause.** A takeover begins from the newest log on any node, as it must: that may be the only copy of some commits. The directory then sees old disks, and holds actors by itself only after empty ones (`directory/hold.go`).

**Not fixed.** These were considered, and none was built.

- Erasing the copy sooner only narrows the window, and does nothing for a node that is down.
- Treating the shard as empty would discard state that may be in no backup.
- Holding actors that have older state needs a second kind of automatic hold, which is saved, and which releases, backups and `berth status` all know of. That is the likely fix.
  It could apply whenever a loss is reported in an incomplete epoch, which would also cover two empty disks beside an old one.

**Meanwhile.** After the loss of a shard's disks, keep the datacenter's hosts stopped until `berth restore hold` has returned.

**Test.** `TestActorsAreHeldThoughAFormerReplicaHasACopy` in `e2e`.
