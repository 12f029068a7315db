# Two of five nodes that led a shard served a revoked subject

**How it showed.** A tester who attacked [the last fix](bug-nodes-make-each-other-current.md) froze two of a datacenter's five nodes, with 8 shards, and revoked a subject. The command named no datacenter as out of reach.
The two were then thawed while all other nodes were frozen. After 3 s they let that subject in, and saved 877 and 843 of its writes in two runs, until the others were back. With one node in place of two, none. That broke S5.

**Cause.** Any shard's leader spoke for its datacenter. But only shard 0 keeps the revocations, and among four or more nodes another shard can have a majority that shares no node with shard 0's.

**Fix.** If two or more of a datacenter's nodes are silent, only shard 0's leader speaks for it (`admin/canvass.go: reachedLeaders`). With at most one silent, one of the replicas that confirmed the revocation has answered.
Leaders in a majority of the datacenters still count. The same case then saved no write.

**Test.** `TestTwoOfFiveNodesThatLeadAShardDoNotLetARevokedSubjectIn` in `internal/admin`. The mutant is `admin_lets_any_shard_speak_for_shard_zero`.
The made-up neighbours of the tests there now lead shard 1 of two. With one shard, they led the shard 0 that the tests said was down.

**Cost.** A datacenter that is cut off, has two silent nodes and no leader of shard 0 refuses all tenants after 5 s, also on the shards that still have a majority. It cannot tell that from the case above. No format or protocol changes.
