# A copy that is set aside is erased after 7 days, though it may be the only one

**This bug is open.** A reading of the documents found it. They promise that Berth never erases what may be the only copy of a commit, and also say that such a copy is kept for 7 days.

**How it shows.** A home goes on from a state that lacks some answered writes, and the datacenter that has them sets its copy aside. If nobody salvages that within 7 days, it is erased.
The loss itself is reported if it has a witness, but `berth status` names no such copy outside an evacuation, and gives no date.

**Cause.** `SetAsideFor`, in `shard/standby/hold_records.go`. The rule that sets copies aside is coarse, and most of them hold nothing that was answered. So they expire, to free their space and [the lists of datacenters that they block](failover-blocks-list-for-a-week.md).

**Left to try.** Keep each until the loss of its home has been released, and name it in the status meanwhile. Nothing was built.

**Test.** `TestAnOnlyCopyThatIsSetAsideIsKeptUntilAnOperatorActs` shows it, and is expected to fail.
