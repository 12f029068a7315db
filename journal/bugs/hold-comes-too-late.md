# The hold for a restore came too late

**How it showed.** A datacenter that was cut off learned of a declaration at once, and of the hold only at the end of its feeds, so it started every orphan afresh.
And once a survivor had restarted, the hold could not be decided before the declaration at all. The restores recovered 0 of 24 and 0 of 12 actors, and exited with 0.

**The cause.** The hold was a decision that had to arrive before a declaration, which is no decision and travels by another way.

**The fix.** What is decided is now the release. A loss is named by a datacenter and a life: the first life that is not lost, or the one in which a shard began with nothing.
An actor with no state is held unless the decision under `/hold` has released its loss (`shard/directory/hold.go`). An orphan takes the name of its loss along in its binding, through adoptions and moves.
So whoever knows of a loss knows of its hold, and a shard that is behind holds too much. A release names the lives that were known when it was asked for, so it covers no later loss, however late it is repeated.
`berth restore hold` remains, for older state, which a loss does not hold by itself.

Carrying the hold in every message that carries a declaration was the other option. It leaves the operator to set it in time, and does nothing for disks that come back empty.

**Tests.** `TestEachLossHoldsItsActorsUntilItIsReleased`, `TestADeclarationHoldsItsOrphans` and `TestALateReleaseCoversNoLaterLoss` in `internal/shard`.
On a cluster: `TestTheHoldCanComeBeforeADeclaration`, `TestTheRunbookForALostDatacenter`, and in the soak `TestTheHoldCoversADatacenterThatWasCutOff`. None of these sets a hold by hand.

Tests that expected an actor to start afresh by itself now release it first, and are otherwise as they were:

- In `internal/shard`: `TestAnActorThatDoesNotStopDelaysNoOtherRestore`, `TestAnInterruptedRestoreCountsForNothing`, `TestARestoreLeavesAloneWhatItMust`, three in `generation_test.go`, two in `loss_test.go` and two in `vouch_test.go`.
- In `e2e`: `TestAHomeThatLosesEveryCopySaysSo` and `TestTwoDatacentersAreLostAndOneIsReplaced`, which also require the hold; both tests in `lost_test.go`; `TestAnOldNodeCostsTheReplacementNothing`; and the loss of state in `TestConformance`.
- The simulator and the benchmark release after a loss. In the simulator a held call counts as answered only between the first total loss and the last release, and a release must end every hold.

A second reader checked these replacements, and found them as strict as before.

**Found in review.** A shard takes its new life when its rejoin begins, and may then wait for a datacenter that is cut off. A release that was meant for another loss covered that life, so the shard's actors were never held, or went on with older state untold.
A release now [covers only lives that have served](release-covers-unseen-loss.md).

**Cost.** Availability: an actor that has lost everything answers `held_for_restore` until an operator acts, even if it never had state, or its hook could rebuild it. A release needs a majority that serves.
Bindings, `Progress` and `Hold` have new fields.

**Limits.** A release with no name covers every datacenter's losses so far.

**What that left.** Only some losses held: a declaration, empty disks, and a rollback where shards may have moved. An actor whose home's disks went back to before its first write started empty, and its hook could shut its backup out. A reading of the documents found that.

**The second fix** is one rule. An actor that has lost its state and has none is held until every loss that it has met is released (`shard/home/hold.go`): its home's, a late one of an earlier home, and that of a home which it [failed over from](failed-over-actor-is-not-held.md).
A move takes their names along, and a backup counts the actor as missed. The status reports a rollback as before, and calls it a hold once an actor has been refused for it.

**Its cost.** After a rollback with the standby off, an actor that had never saved waits for a release, since it looks the same.

**Its tests.** `TestAnActorIsHeldIfItsHomesDisksGoBackToBeforeItWasMade` and `TestAnActorThatARollbackHasEmptiedIsHeldWhereverItMoves`. The simulator now requires this hold, and its operator releases it, after any rejoin that is yet to report a loss.
`TestStartingAfresh` needs a seed in which the last release has an actor to wake. It looked just after the release, when that is nearly always over, and now looks just before.
`TestARollbackKeepsAnArrivalOnlyIfItIsWhole`, `TestAMoveThatLostItsCopyIsALoss` and `TestAWatermarkFromAfterAFailoverDoesNotProveThatNothingWasSaved` woke such an actor at once. They now require the hold, release it, and go on as before.
Two stories of `TestAFileIsKeptForAnActorThatHasMovedAndLostItsState` need a write before the release, so they start from the note that 0.2.0 would have left.

**The audit** then failed in `losses`, `copiedlosses` and `copiedtwodisks`, whose operator never released an actor that a rollback had emptied. It now does so at the end, if the status asks for it, and each such actor must prove to have had nothing.
With the standby on it releases only if two datacenters have lost data. The actors that were held there had never saved. A home's watermark stands still for 30 s after a rollback, while its recoveries wait for receipts, so it was from before the other datacenter's loss, and before those actors were made.
To let the standby's later frames renew [that watermark](unseeded-standby-starts-actors-empty.md) was rejected: they do not show that the other datacenter had no copy before.
