# Datacenters that do not vote

<!-- topic: The protocol -->

`berth init` refused one, two or seven datacenters, so nobody could start small, and nobody could reach nine. Six was a real limit: a majority is a safe fast quorum only while at most two voters are outside it ([consensus](consensus.md)).
Now every datacenter is a home and holds every binding, and up to five of them vote. One type, `quorum.Voters`, replaces every comparison with a majority.

## Why each rule is safe

- **Only voters count** in ballots, reads, marks, declarations and `Staleness`. The voters by themselves are then the old protocol. Any other datacenter is, to Paxos, a proposer and a learner.
- **Only a voter asks for or gives a first-round vote.** `choose` relies on each proposer having voted for itself. Two proposers with no vote could each show one vote in a majority, and either might have won.
- **An offer is the voter's own claim.** The voter proposes it only if it knows of no other, so it still makes one claim. The offerer saves the claim first. So a home's actor stays stopped across a restart, and a peer's vote of which the home knows nothing still proves a loss.
- **Unsure voters need every voter that is left, not every datacenter.** A decision is on a majority of the voters, and too few of those lose data to erase it. Waiting for all 32 would let any one block a version after a power cut.
- **A rejoin without everyone needs voters that overlap every quorum, and also the last rejoin's.** The design asked only for the first, and its model had only odd numbers of voters. With two voters, a third datacenter could take life 5 from one of them, go back, and take life 5 again from the other. `VouchFor` asks for both, and `TestQuorumsOverlap` tries every case.
- **Witnesses of an empty datacenter are voters,** less only the voters that are lost.
- **One voter is allowed only with one datacenter.** A sole voter of two could decide a destroy in a cut and lose its disks, and the other would bring the actor back. Each of two voters has a vote for every decision, so either may lose its data.
- **A sole voter decides from a timer,** in the batch that saves its vote. The prototype decided inside `Propose`, and every new leader panicked, since `resume` runs before the home is attached. Now a version is always still open after `Propose`.
- **A lone datacenter takes no life that a host has seen.** Nobody else can refuse it a life after a rollback, and it would give out the same generations again. With no running host it cannot know.

## A create where there is no vote

| | Round trips | |
|---|---|---|
| An ordinary ballot | two to a majority | As safe, and it is the fallback. In `berth dev`'s nine, that is 300 ms from `ap-southeast`. |
| A fast path of its own | one | Unsafe, as above. |
| An offer to the nearest voter | one to that, and its own | Built first. With `us-west`, `eu-west` and `eu-central` voting, `us-east` chose `us-west`, and took 209 ms where that voter took 142. |
| **An offer to the voter with the least sum** | the same | Each voter tells its round trip to a majority in `Renew`. The same create then needs 115 ms of round trips, by way of `eu-west`, and not 195. |

Those times are from a busy machine. A `CLAIM` goes only to the voters, so the others write a binding once, with no vote. Slow-path messages still go to everyone, which is simpler, and rare.
The cost is that a datacenter with no vote hears of no candidates, so its calls in a race for a new key wait for the decision before they cross the wide area.

## What nine datacenters cost

These are three alternating runs on a quiet machine of 32 cores, at `ba91eb5b` for nine and at its parent for five. The load is `berth bench workloads/nine.json --scale 0.03`, which is 45,000 operations a second.
It was cut to 270,000 actors, of which 120,000 were awake, and to 10 timed seconds. Five datacenters had the first five weights. No operation failed.

| | Five | Nine |
|---|---|---|
| CPU for an operation | 420, 388 and 383 µs | 479, 478 and 475 µs, or 23% more at the median |
| p99 over the floor | 18, 49 and 115 ms | 189, 41 and 31 ms |
| A voter's create, at p50 over its floor | 9 to 15 ms | 14 to 18 ms |
| The same with no vote | | 22 to 27 ms |

So an offer adds 9 to 11 ms to its round trip at that load, where the aim was 10. It takes two more commits, one for the offer and one for the decision, and two more crossings. At 750 operations a second, with one node in each datacenter, it added under 2 ms.

## What nodes count

A node also counts majorities: before a takeover, in a canvass of revocations, and in the status. A review of the design wanted nodes to count all datacenters that are not lost, for fear that a takeover would wait for a leader to say who votes.
Then nine datacenters that had lost five, none of them needed, would have stayed down after a power cut until those were declared. The voters are in the node's file and its roster instead, so it needs no leader.

## Left out

One of two voters cannot declare the other lost. It knows every decision, so a true declaration would be safe. But in a cut each side could declare the other, and both would serve for ever. The lost one is replaced on empty disks instead, which the simulator does.

## Checks

The explorer has five scopes with two voters, or with datacenters that do not vote. At first it dropped every offer as spent, since an offer has no ballot: "two offers" had 4 states, and its own audit of that reduction failed.
`TestShapes` draws 1 to 9 datacenters, and a third of the mixed seeds run again in such a shape. They let up to two datacenters with no vote lose data beside a minority of the voters.
