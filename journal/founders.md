# A founder's disk
<!-- topic: The protocol -->

## The problem

`--create` marks a disk as part of a new cluster, and a shard on such disks served at once. A copy from before the first start has the same mark. Put back later, it founded the shard again, in life 0, with no votes.
The first Grant from a peer showed the loss, but until then the shard voted. In `TestAFoundersDiskDoesNotVoteAgain` that gave one key two actors.

## The rule

Disks never vouch for themselves, and now a founder's is no exception.

**Among datacenters** (`shard/directory/founding.go`). A new shard exchanges only Renews and Grants, grants no lease, answers no caller, and does not count toward another's quorum for a rejoin, until it is *founded*.
It first tells each peer the beat 0. A peer that echoes more is a witness of a loss. A peer that echoes 0 is told a real beat, saves it, and echoes that. Once a rejoin's quorum has done so, the shard is founded.
A Renew from a life that it has not met shows a loss too, since the peer must have surveyed it.

Any two such quorums overlap: in both others of three datacenters, in two of five, and in one of four or six. So if the shard was ever founded, a copy meets a peer that has saved a beat, and rejoins as an empty disk does.
If it never was, it never voted, and nothing is forgotten. With four or six datacenters the overlap may be a peer that has lost its own disks too. That peer has the beat again as soon as it has heard the shard serve,
so it takes the two losses together, while every other datacenter that has heard the shard is out of reach.

**Inside a datacenter** (`store/rejoin.go`). The shard may have moved to other nodes since, and three copies would start a second Raft group beside it. So founders wait until all the datacenter's nodes have answered: [even one may have the only copy](bugs/founded-twice.md).
Any node that has seen the shard run ends the founding (`TestFoundersDoNotStartASecondHistory`). A copy does not know of nodes that were added later. It learns of them from other datacenters, so it waits for those too.

## The price

A new cluster serves two round trips later. It needs all three of three datacenters, or four of five, to be up for its first start, where a majority used to do. No design avoids that:
to a copy and two datacenters that never heard of the original, a restart looks exactly like a first start.

| Option | Why not |
|---|---|
| Treat a first start as a rejoin | It is the same check, but waits 3 s for leases that cannot exist, and needs a way to tell a new cluster from one that has lost most of its disks. |
| Let the mark expire | A copy that is put back within the time still passes, and a slow installation fails. |
| Pass `--create` to the running node, and keep nothing on disk | It would stay in a service's definition, and found the shard again on any empty disk. |
| Check each peer separately, with no quorum | A copy could form a majority with two datacenters that had been cut off from the original. |
