# A former replica's copy kept actors from being held for a restore

**How it showed.** A tester of the operator's tools saw it once, and a tester of recovery reproduced it on real processes.

A fourth node was added, and a replica moved to it. Within 5 s, all three of the shard's disks were lost.
The shard went on from the copy that the former replica still had. Its actors were told of the loss, but were not held. Those that had been created since the move started with no state.
One write then made a restore leave the actor as it was. If the disks were lost 20 s later, the same actors were held, and the restore brought them back.
A former replica that is down keeps its copy for as long as it stays down.

**Cause.** A takeover begins from the newest log on any node, as it must: that may be the only copy of some commits. The directory then saw old disks, and held actors by itself only after empty ones.

**Fix.** A rejoin also holds the shard's actors if all of these are true (`directory/rejoin.go: beginLife`).

- A witness has shown a loss.
- The store's epoch is incomplete: most voters that the newest log names are empty, missing or not yet refilled.
- The datacenter has ever had more than three nodes. Removed nodes count, since an operator may remove the lost ones first.

The shard's disks cannot say more. A former replica that was down during the move still names itself as a voter, so its copy looks like a voter's beside two empty disks.

The hold is the one that follows empty disks, with the same release and the same warning. It also covers older state, as a hold by hand does (`directory/hold.go: CoverOlder`), and follows an actor that moves.
Erasing the copy sooner would only narrow the window, and treating the shard as empty would discard state that may be in no backup.

**Not covered.** If no witness shows the loss during the rejoin, nothing is held. That is [unwitnessed-rollback](bug-unwitnessed-rollback.md).
If one shows it later, the actors have been running meanwhile, and are only told.

**Tests.** `TestActorsAreHeldThoughAFormerReplicaHasACopy` in `e2e`, and `internal/shard/leftover_copy_test.go`.
The cluster's simulator has at most three nodes in a datacenter, so it does not reach this hold.

**Cost.** In a datacenter that has ever had more than three nodes, a loss of writes with two of a shard's three disks now waits for a restore or a release. Its actors used to be told, and go on.
Two empty disks that lose no write hold nothing, and nor do old disks that account for their commits. `Progress` and `Binding` each have a new optional field.
