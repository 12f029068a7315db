# Nodes that come and go in the simulator
<!-- topic: Knowing that it is right -->

Several of Berth's worst bugs lay where a change of nodes met old disks. The store's own tests covered that, but the simulator's datacenters kept the nodes that they were founded with.

Seeds with `turnoverSeeds` now add and remove nodes of one datacenter, up to seven in its life, amid every fault of the real store. Requests go through shard 0's real leader.
Each node has its own roster, which it learns from its peers and saves a little later on the store's disk, so that the roster goes back in time with the disk. Two nodes link only if each lists the other.

| Option | Verdict |
|---|---|
| One roster for the whole simulated world | Rejected. An old disk would come with a current roster, which is the case that cannot go wrong. |
| Run package `node`'s own code | Rejected. It has goroutines, locks and TLS. The two rules that matter moved to package `balance`, where both use them: `UnawareOf` and `Drained`. The wiring around them is still written twice. |
| Several changes at once | Not built. The operator repeats each request until every node has heard, since otherwise seeds would meet [a known issue](bugs/forgotten-removal-splits-rosters.md). |

## What it found

It found no lost commit and no wrong answer in 2,000 seeds. About one seed in 150 first ended with a shard that waited for a node which had already left:

- A leaving node stops by itself once it holds nothing, and its neighbours then note that it is removed. If their disks are lost in between, nobody notes it.
- If they note it during a cut, and lose their disks before the heal, no other datacenter has heard.

The wait is right. Those disks cannot know that the node held nothing, and the status names it. The way out is to start that node again, or to vouch that it is off, so the simulated operator now starts it.
`TestAShardThatHasLostItsDisksDoesNotWaitForANodeThatLeft` shows the wait, and is expected to fail.

The simulator does not tell leaders that shards may have moved, so the hold that follows a loss in such a datacenter is left to the audit's scenarios.
