# After a power cut, two dead nodes keep every shard waiting

**How it showed.** All three replicas of a shard return, and it still waits, because two other nodes of the datacenter do not answer.

**Cause.** Two runs look alike. In one, those nodes hold nothing of the shard. In the other the shard has moved to them and is running there, and the disks that are present are old copies. Going on would make two histories (`TestThreeOldDisksDoNotStartASecondHistory`).

**Still open.** Only a record of the members outside the datacenter could tell the runs apart, and a datacenter that is cut off could then not rebuild a dead node's replicas. That was not tried.
Instead the wait is safe to end: `berth status` prints `berth dc vouch DC --off NODE,NODE`, which loses nothing and tells no actor of a loss if the shard's voters are there. Removing dead nodes in good time avoids it.

**Tests.** `TestAShardRecoversFromAPowerCutThoughTwoOtherNodesAreDead` is expected to fail. `TestTwoDeadNodesAreLeftOutOnlyByName` shows the command.

**Cost.** An operator is needed.
