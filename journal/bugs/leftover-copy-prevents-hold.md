# A former replica's copy kept actors from being held for a restore

**How it showed.** A tester of the operator's tools saw it once, and a tester of recovery reproduced it on real processes.

A fourth node was added, and a replica moved to it. Within 5 s, all three of the shard's disks were lost.
The shard went on from the copy that the former replica still had. Its actors were told of the loss, but were not held. Those that had been created since the move started with no state.
One write then made a restore leave the actor as it was. If the disks were lost 20 s later, the same actors were held, and the restore brought them back.
A former replica that is down keeps its copy for as long as it stays down.

**Cause.** A takeover begins from the newest log on any node, as it must: that may be the only copy of some commits. The directory then saw old disks, and held actors by itself only after empty ones.

**Fix.** A rejoin also holds the shard's actors if both of these are true (`shard/directory/rejoin.go: beginLife`).

- A witness has shown a loss.
- The datacenter has ever had more than three nodes. Removed nodes count, since an operator may remove the lost ones first.

The shard's disks cannot say more. A former replica that was down during the move still names itself as a voter, so its copy looks like a voter's.

The hold is the one that follows empty disks, with the same release and the same warning. It also covers older state, as a hold by hand does (`shard/directory/hold.go: CoverOlder`), and follows an actor that moves.
Erasing the copy sooner would only narrow the window, and treating the shard as empty would discard state that may be in no backup.

**Not covered.** If no witness shows the loss during the rejoin, nothing is held. That is [unwitnessed-rollback](unwitnessed-rollback.md).
If one shows it later, the actors have been running meanwhile. The rejoin that follows holds them, but those that have written are not restored.

**The attempt to break it.** The first fix also required an incomplete epoch, and a tester of the fix got past that on real processes.
In a datacenter of five nodes, two voters were named with `--off`, and the shard went on at the other three. Those three disks were lost, and the two came back.
Their copies named each other and made a quorum, so the epoch was complete. The actors were told but not held, and one write shut their backup out. With one of the two emptied, they were held.
That condition is gone. Two cases of `TestOtherOlderStateIsNotHeld` asked for it. "Old disks" now has three nodes, and "after a release" restarts with no loss.
`TestTheCopiesOfTwoFormerReplicasAreHeld` has both of their old stories, and requires the hold.

The same tester found nothing with these: a former replica that had never heard of the fourth node, with and without the other datacenters; `--off` for all three lost nodes; a power cut during the hold;
moves before and after a restore or a release; a release that came before the report, or named another datacenter; alarms; backups; three losses in a row; and empty disks that lost no write.
The lost nodes could not be removed before the shard served, since it was the one that records the nodes.

**Tests.** `TestActorsAreHeldThoughAFormerReplicaHasACopy` in `e2e`, and `internal/shard/leftover_copy_test.go`.
The cluster's simulator has at most three nodes in a datacenter, so it does not reach this hold.

**Cost.** In a datacenter that has ever had more than three nodes, every loss of writes that a shard reports, even from old disks, now waits for a restore or a release. Its actors used to be told, and go on.
Empty or old disks that lose no commit hold nothing. `Progress` and `Binding` each have a new optional field.

The two changed cases of `TestOtherOlderStateIsNotHeld` were checked independently, by reading. Each of their old stories now requires the hold, and ends it with a release.

**Attacked again.** A second tester looked for holds with no loss, in a datacenter of four nodes with no load. Nothing was held or told after a power cut: alone, with one disk empty, with one old, or with one node named with `--off`, nor when that node returned.
With two nodes named with `--off`, one of two shards reported a loss and held its actors, as the runbook allows. Two documents still said only that such actors are told, and now name the hold.
