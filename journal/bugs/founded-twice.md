# A shard that was founded again overwrote the only copy of its first history

**How it showed.** A replica had moved to a fourth node, which was off. The three founders came back on disks from before their first start, or on empty ones with `--create`, and founded the shard again.
When the fourth returned, a snapshot replaced its data, with nothing set aside and no loss reported. If both logs were equally long it kept its data, and passed for a current replica.

**Cause.** A takeover draws a random epoch, so that two histories never share a term. Every founding was in epoch 0, and Raft took one history for the start of the other.
Founders waited for all the nodes but one, which shows that the shard is not running elsewhere, but not that it never ran. And they knew only of the nodes in their own files.

**Fix.** Founders wait for every node of the datacenter, and until other datacenters have confirmed that list (`store/rejoin.go: mayRunElsewhere`).
If those have forgotten an added node too, nobody can wait for it. So a founding is now a takeover among empty founders, with pledges and a random epoch like any other (`store/takeover.go`), except that the epoch is not suspect.
A node that returns from another founding then sets its copy aside, and reports the loss. A shard with one replica, which never moves, is still founded in epoch 0.

**Tests.** In `internal/store`: `TestFoundersWaitForANodeThatMayHaveTheOnlyCopy`, `TestFoundersWaitToHearOfAddedNodes` and `TestAnAddedNodeKeepsTheOnlyCopyIfTheShardIsFoundedAgain`.
Six tests took the first epoch for 0, and now compare with the one that was drawn: `TestRefillThatWasCutShortIsRememberedInTheNextEpoch`, `TestPledgeFromBeforeARestartDoesNotCount`, `TestTakeoverIsNotRepeatedWhileSlowDisksJoin`,
`TestHistoriesOnDifferentNodesFindEachOther`, `TestTakeoverOutlastsTheLeaseOfTheNodeThatItLeavesOut` and `TestMissingDiskIsJudgedAfterSeveralTakeovers`.

**Cost.** A new datacenter serves no shard until all its nodes have started, and elects its first leaders only once most datacenters are in reach. The pledges add a few tenths of a second to that.
Founders whose disks have gone back wait for a node that is dead. Emptying those disks, which hold nothing, makes that an ordinary loss.
Two foundings draw the same epoch once in 131,072 times, as two takeovers do.

**Found in review.** The six changed tests were checked independently, and are as strict as before. Three gaps were closed:

- A founder that restarted after it had begun the epoch, and before the others had joined, no longer counted as one. The new shard was then Suspect, and began as if from lost disks.
  A founder now stays one until it hears of an entry (`TestAFoundingOutlivesTheRestartOfAnyOneNode`). A power cut between a shard's first entry and its first write [still makes it Suspect](founding-interrupted.md), as it always has.
- With all three replicas off, the nodes that hold none took the shard for a new one, and no `--off` could start it (`TestNodesThatHoldNoReplicaDoNotTakeALostShardForANewOne`).
- Two empty logs that had heard only of an unacknowledged entry could begin a complete epoch, which passed for a founding (`TestOnlyFoundersBeginACompleteEpochFromAnEmptyLog`).

**A lost change of members.** With the new founding, soak seed 110 of `TestTheOnlyCopyOutlivesPowerCutsWhileItIsSetAside` also lost a second shard's change of members, and the test wanted the first shard's lines in that copy.
The test now allows such a copy only if the shard did lose a change, and wants exactly that shard's lines in it.
The loss is reported though the witness has no lost write, and that is deliberate: it takes an old disk and an operator's word, and the change may be the only sign of commits on a node that the takeover did not count (`TestALostChangeOfMembersIsReported`).

**Disks from before the first entry.** Soak seed 194 of `TestOldDisksAreNeverServedAsCurrent` put back three disks that had been copied before the shard's first entry was durable, and the shard was founded again, not Suspect.
Those disks are the same as a new cluster's, so no store can tell, and [the other datacenters do](../founders.md). The test now begins its ledger again at just that moment: every node is running on a founder's disk that has heard of no entry.
Its faults and seeds are unchanged (`forgetErasedShards`, `TestDisksFromBeforeTheFoundingBeginAnotherHistory`). That change was checked independently.
