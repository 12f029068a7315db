# A copy that is set aside was erased after 7 days, though it might be the only one

A reading of the documents found it. They promise that Berth never erases what may be the only copy of a commit, and also say that such a copy is kept for 7 days.

**How it shows.** A home goes on from a state that lacks some answered writes, and the datacenter that has them sets its copy aside. If nobody salvages that within 7 days, it is erased.
The loss itself is reported if it has a witness, but `berth status` names no such copy outside an evacuation, and gives no date.

**Cause.** `SetAsideFor`, in `shard/standby/hold_records.go`. The rule that sets copies aside is coarse, and most of them hold nothing that was answered. So they expire, to free their space and [the lists of datacenters that they block](failover-blocks-list-for-a-week.md).

**The first fix,** in 0.3.0. No copy expires while a loss that any datacenter has reported in its shard awaits `berth restore release` (`sweeper.expired`). Reports and releases are both durable at the holder already, so no format changes, and nothing is erased sooner than before.
Any datacenter's loss counts, since a copy does not name the home that it came from, and since the holder may be the only one to report: that is so if it had answered the home's rejoin from old disks.
A declared loss does not count. It needs no release if every actor had a copy, and its recovery takes the newest of those.

**Its cost.** While a reported loss is not released, even one from long ago or one whose kinds all have a hook, every copy that its shard sets aside keeps its space and can block a list. The list's error names the release. A node of 0.2.0 that leads still erases after 7 days.

**What failed.** Keeping every copy was built too. It passes the open test, and fails `TestACopyThatMayHaveLostWritesIsSetAsideForAWeek`, in which the holder sees the very same messages.
Each failover can set aside a copy of the actors that were writing, so disks and records would grow with no bound, with nothing lost, and with nothing in the status to say why.

**What that left.** A copy still went after 7 days if its holder had heard of no report by then, or if the loss had been released. An operator could release it without having heard of the copy.

**The fix.** No timer erases such a copy. What had ruled that out was that disks would grow with nothing to say why, and no way to free them. So `berth status` counts the copies and their bytes, and `berth backup discard` erases them (`shard/standby/hold_aside.go`).
The command also replaces the rule that an "off" erases the copies which a list has failed for, and so ends [another bug](off-and-on-leaves-list-blocked.md).

| Choice | Why |
|---|---|
| The command needs `--older-than` | A salvage and a discard are minutes or days apart, and a copy may be set aside between them. The limit is measured on the shard's age, which never gains on real time, so an error keeps a copy. |
| The sweep counts, in each pass | A saved count would lack what earlier releases have set aside, and go wrong whenever one of 0.3.0 leads. A change hurries two passes, so a count is late by up to a second for each 500 records. |
| A note in the status, and no warning | A failover that loses nothing [also leaves such copies](failover-blocks-list-for-a-week.md). A warning would make its datacenter degraded for good, and teach operators to discard without looking. |
| The command asks for a page of 256 records at a time | The leader keeps no state for it, so an election costs one repeat, and no step grows with the shard. |
| The record keeps its time of expiry, which now only dates it | No format changes. |

**Why it erases no only copy unasked.** Two paths now call `dropSetAside`: the end of the actor, and the command. The fix removed the other two, and added no other.

**The cost.** The copies keep their space until an operator acts. Until `berth upgrade finish` the command is refused, and a leader of 0.3.0 still erases by its own rule.

**Not mended.** A salvage [dates some copies 1970](rollback-fills-the-disk.md). Neither the simulator nor the audit gives the command.

**Tests.** `TestACopyThatMayHaveLostWritesIsSetAsideAndNeverExpires` took the place of the test that was expected to fail, and of two that required the expiry. A third required it after a release, and now requires the copy to last until a discard: `TestTheOnlyCopyOfALostWriteIsKeptUntilItIsDiscarded`.
`TestADiscardErasesOnlyTheCopiesThatWereSetAsideLongEnoughAgo`, `TestADiscardKeepsToItsNamespaceOverManyPages`, `TestOnlyADiscardErasesACopyThatIsSetAside`, and on real processes `TestACopyThatAFailoverSetAsideIsCountedAndDiscarded`.
