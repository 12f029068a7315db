# A home that got its disks back erased actors that had left without their state

Found by an outside test of the operator's tools. 0.2.0 has it too.

**How it showed.** With the standby off, a home was restarted with its disks not mounted, and was evacuated. It was then restarted on the right disks, and erased all that its 12 actors had ever written, while they were held for a restore.

**Cause.** With the standby off, a former home kept an actor's state only after an adoption. It took any next version for a move that had taken this very state along.

**Fix.** It also keeps the state if its disks do not show that move (`shard/standby/hold_spare.go: Keep`). The release then sets that copy aside, since the actor's generation has jumped.

**What that left.** It kept the state only if the binding that it heard of was the very next, or showed a loss. An outside test of the fix ran a home unnoticed on an older snapshot, moved actors twice, and gave it its right disks: their writes were gone. It now keeps the state whenever its disks do not show the move.

**Cost.** Those copies take room for 7 days. A home that only missed a move may set one aside too, which [blocks a list of datacenters](failover-blocks-list-for-a-week.md) for as long.

**Tests.** `TestAHomeThatGetsItsDisksBackSetsAsideAnActorThatLeftWithoutItsState` and `TestAHomeThatGetsItsDisksBackSetsAsideAnActorThatHasMovedTwice`.
