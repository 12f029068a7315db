# The move of a replica might never end

## To a node with too little room

**How it showed.** A dead node's replica was to be rebuilt on a node with 250 MiB free, though another had plenty. After ten minutes that node was still the learner, and no other shard could move.

**Cause.** A leader dropped a learner only if it was silent or full. One that took entries, but had no room for its snapshot, stayed. The balancer knew nothing of room, and would have chosen it again.

**Fix.** A leader drops a learner that has had no room for its snapshot for 5 s (`store/swap.go: tickLearner`). Each node says in its `Status` whether it has room for another replica, and gets none if not.
It has none while it could take no snapshot at all, and during the pause that follows a snapshot that did not fit. It still counts as fit, so its own replicas move to a node that is added.
A suspended voter that returns is a learner too. It is dropped in the same way, and taken back once it has room or its pause is over.

Comparing each shard's size with each node's room would spare the first attempt. But a shard's size on disk is only an estimate, and room changes during a copy, so the rule above is needed anyway.

## Beside a slow node

**How it showed.** With one voter slow and another full, a move changed the shard's leader 392 times in a minute.

**Cause.** The slow leader handed the shard to the only fast voter. That was the one to go, so it handed the shard back.

**Fix.** The voter that is to go never counts as fast (`store/leader.go: fast`).

## Tests

Those of `internal/store/stuck_move_test.go`, and `TestANodeWithNoRoomGivesReplicasAndGetsNone`. There are three mutants.

## Cost

`Status` has one more field. A slow node may lead a shard for as long as its move takes.
If only a node with too little room can take a replica, it is tried again after each pause, and other moves wait during each attempt. A smaller shard that would fit there may wait behind the one that does not.

The tests' balancer now passes on what a node says of its room, as the real one does. That change was checked independently, and loosens no check.
