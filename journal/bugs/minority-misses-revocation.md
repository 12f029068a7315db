# Two of five nodes that led a shard served a revoked subject

**How it showed.** A tester who attacked [the last fix](nodes-make-each-other-current.md) froze two of a datacenter's five nodes, with 8 shards, and revoked a subject. The command named no datacenter as out of reach.
The two were then thawed while all other nodes were frozen. After 3 s they let that subject in, and saved 877 and 843 of its writes in two runs, until the others were back. With one node in place of two, none. That broke S5.

**Cause.** Any shard's leader spoke for its datacenter. But only shard 0 keeps the revocations, and among four or more nodes another shard can have a majority that shares no node with shard 0's.

**Fix.** If two or more of a datacenter's nodes are silent, only shard 0's leader speaks for it (`node/admin/canvass.go: reachedLeaders`). With at most one silent, one of the replicas that confirmed the revocation has answered.
Leaders in a majority of the datacenters still count. The same case then saved no write.

**Test.** `TestTwoOfFiveNodesThatLeadAShardDoNotLetARevokedSubjectIn` in `internal/node/admin`. The mutant is `admin_lets_any_shard_speak_for_shard_zero`.
The made-up neighbours of the tests there now lead shard 1 of two. With one shard, they led the shard 0 that the tests said was down.

**Cost.** A datacenter that is cut off, has two silent nodes and no leader of shard 0 refuses all tenants after 5 s, also on the shards that still have a majority. It cannot tell that from the case above. No format or protocol changes.
It need not be wholly cut off: it no longer counts towards the majority of datacenters in which a leader must answer. Of three datacenters, it refuses as soon as either other is down.

**Attacked.** A tester found that the rule covers only a node's own datacenter. In the others, any shard's leader still counts towards the majority.
In three datacenters of four nodes, with 4 shards, two nodes of each were frozen during a revocation, and the command named no datacenter as out of reach. The six were thawed while the rest were frozen.
After 3 s they let the subject in, and saved 811 and 760 of its writes in two runs. The build before this fix saved 752, so the fix stays. With only one datacenter's two nodes thawed, none was saved.
`TestMinoritiesOfSeveralDatacentersDoNotLetARevokedSubjectIn` shows it.

The tester also found the last line of the cost. With two of five nodes dead and one of the two other datacenters down, 0 of 16 actors served, where 12 had before the fix. Those 12 served again within 4 s of that datacenter's return.
A first start with two of five nodes late took as long as before. Three nodes with two more added but never started refused nothing in a cut, after a restart and a vouch, with one of the three killed, or after a removal was begun.
Of eight changes made by hand to the earlier `canvass.go`, the old made-up neighbours caught seven, and the new ones all eight. No test had exactly two silent nodes and no leader of shard 0, so `TestTwoSilentNeighboursAreEnoughToHideARevocation` now does.

**Tried.** Asking for shard 0's leader in the other datacenters too still saved 785 writes: where no node says that it leads, `View.Leader` guesses one, and the answer to a `Canvass` does not say which shard a node leads.

**The second fix.** Another datacenter does not count at all if it has four or more nodes and two are silent. The same case then saved no write, and that test passes.
The cost falls only on a node whose own datacenter does not count: it needs a majority of others with at most one silent node each, or with only three nodes.

**Attacked.** Another tester reran both cases on the second fix, and neither saved a write. Nor did one leader from each of three datacenters of three nodes, frozen and thawed in the same way, in one run.
But the first fix has a hole. If no node that is heard directly says that it leads shard 0, `View.Leader` guesses a neighbour that is heard only through a relay. If that neighbour leads any shard, it passes for shard 0's leader.
Three of five nodes, with 8 shards, were frozen during a revocation. They were thawed while all others were frozen, with the link between two of the three cut.
After 3 s those two let the subject in, and saved 489 and 469 of its writes in two runs. With the link whole, none was saved. That breaks S5. The build before the second fix saved 488, so that fix stays.
`TestANeighbourBehindARelayDoesNotPassForTheLeaderOfShardZero` shows it.

The tester found no cost beyond the one above. With two of four nodes dead at home and no leader of shard 0, 14 of 16 actors served while each other datacenter had one node dead.
With a second of four dead in one of those, none did. The 14 served again within 4 s of that node's return.

The older tests add only nodes whose names begin with `a`, so `newTown` builds the same clusters for them as before. Of eight changes made by hand to the rule, the tests caught six.
The other two refused tenants needlessly. `TestAnotherDatacenterCountsWithOneNodeSilentOrOnlyThreeNodes` and `TestTheLeaderOfShardZeroSpeaksForItsOwnDatacenterWithTwoNodesSilent` now catch them.

**The third fix.** `View.Leader` is believed only if that node is reached directly. The same case then saved no write, in two runs. This has been reviewed, but not attacked.
A node with two silent neighbours that hears shard 0's true leader only through a relay needs a majority of the other datacenters.

**Attacked.** A tester found that [a deposed leader that has just thawed](thawed-leader-passes-for-leader.md) passed for a leader under all three rules. A leader now answers only after a commit.
