# A copy that is set aside is erased after 7 days, though it may be the only one

**This bug is partly fixed.** A reading of the documents found it. They promise that Berth never erases what may be the only copy of a commit, and also say that such a copy is kept for 7 days.

**How it shows.** A home goes on from a state that lacks some answered writes, and the datacenter that has them sets its copy aside. If nobody salvages that within 7 days, it is erased.
The loss itself is reported if it has a witness, but `berth status` names no such copy outside an evacuation, and gives no date.

**Cause.** `SetAsideFor`, in `shard/standby/hold_records.go`. The rule that sets copies aside is coarse, and most of them hold nothing that was answered. So they expire, to free their space and [the lists of datacenters that they block](failover-blocks-list-for-a-week.md).

**Fix.** No copy expires while a loss that any datacenter has reported in its shard awaits `berth restore release` (`sweeper.expired`). Reports and releases are both durable at the holder already, so no format changes, and nothing is erased sooner than before.
Any datacenter's loss counts, since a copy does not name the home that it came from, and since the holder may be the only one to report: that is so if it had answered the home's rejoin from old disks.
A declared loss does not count. It needs no release if every actor had a copy, and its recovery takes the newest of those.

**Cost.** While a reported loss is not released, even one from long ago or one whose kinds all have a hook, every copy that its shard sets aside keeps its space and can block a list. The list's error names the release. A node of 0.2.0 that leads still erases after 7 days.

**What failed.** Keeping every copy was built too. It passes the open test, and fails `TestACopyThatMayHaveLostWritesIsSetAsideForAWeek`, in which the holder sees the very same messages.
Each failover can set aside a copy of the actors that were writing, so disks and records would grow with no bound, with nothing lost, and with nothing in the status to say why.

**What is left.** A copy still goes after 7 days if its holder has heard of no report by then, or if the loss has been released. An operator can release it without having heard of the copy.

**Left to try.** Count such copies in `berth status`, and erase them only on a command of their own.

**Tests.** `TestTheOnlyCopyOfALostWriteIsKeptUntilTheLossIsReleased` and `TestACopyThatIsSetAsideIsKeptUntilEveryReportedLossIsReleased` fail without the fix.
`TestAnOnlyCopyThatIsSetAsideIsKeptUntilAnOperatorActs` has no report, and is still expected to fail.
