# After a power cut, two dead nodes keep every shard waiting

**How it showed.** All three replicas of a shard return, and it still waits, because two other nodes of the datacenter do not answer.

**Cause.** Two runs look alike. In one, those nodes hold nothing of the shard. In the other the shard has moved to them and is running there, and the disks that are present are old copies. Going on would make two histories (`TestThreeOldDisksDoNotStartASecondHistory`).

**Still open.** Only a record of the members outside the datacenter could tell the runs apart, and a datacenter that is cut off could then not rebuild a dead node's replicas. That was not tried.
What was built let a takeover leave out any nodes that no disk names as a member, if every voter is there with its log and the other datacenters are in reach.
The expected failure passed, and `TestThreeOldDisksDoNotStartASecondHistory` failed, so it was taken out. The other datacenters cannot tell the runs apart either, since the shard may have moved during a cut.
The next thing to try is a narrower record: the other datacenters note that a dead node holds nothing, and it gets no replica until they have withdrawn that. A cut would then only keep replicas off a node that has just come back. Rosters cannot carry that, since they never go back.
Instead the wait is safe to end: `berth status` prints `berth dc vouch DC --off NODE,NODE`, which loses nothing and tells no actor of a loss if the shard's voters are there. Removing dead nodes in good time avoids it.

**Tests.** `TestAShardRecoversFromAPowerCutThoughTwoOtherNodesAreDead` is expected to fail. `TestTwoDeadNodesAreLeftOutOnlyByName` shows the command.

**Cost.** An operator is needed.
