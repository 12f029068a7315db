# The cliff from abroad was claims that meet
<!-- topic: Speed -->

## The problem

With half the calls from abroad the number was 90 ms, against the peak's 17.5, and only new keys suffered. The peak at scale 0.01 had 73 to 81 ms on a few new keys too.
Taking out the races, and then the destroys, had changed nothing. We guessed that a call arrived before its datacenter had learned a binding, and waited for the feed.

## The cause

The guess had the wrong victim: the slow operations were the creates themselves. A new key takes a slot at once, so a call from elsewhere can be drawn for it
before the first claim has had time to get there. That call would create too, so its datacenter makes a second claim, and both take a second round.

We first listed the slowest new keys of a real run beside the other requests for each. 52 of 2,825 had such a rival, and they were 15 of the 30 slowest.
But the machine was so busy that the others had a p99 of 148 ms, so that proved little. A workload's schedule is fixed by its seed, so we replayed its new keys through the real
`consensus.Instance` in the event model, where nothing but light and 3 ms for each commit takes time:

    jq '.population=1000000 | .awake=400000 | .phases[0].duration_s=5 | .phases[1].duration_s=15' workloads/abroad.json > cut.json
    go run ./experiments/quorums -disk 3 -workload cut.json

| Over the floor, ms | New keys | With a rival | p99 | p99.9 | Worst | Measured p99 |
|---|---|---|---|---|---|---|
| `abroad`, cut as above | 2,548 | 2.3% | **83** | 110 | 117 | 90, 94, 94 |
| `abroad` as it is | 9,919 | 0.5% | **11** | 92 | 123 | |
| `peak`, cut as above | 2,499 | 0.8% | 11 | 108 | 123 | 17.5 |
| The same at scale 0.01 | 88 | 1 key | 11 | 11 | 92 | 73 to 81 |
| `peak` as it is, for 60 s | 9,962 | 0.1% | 11 | 11 | 113 | 20 |

One more check came by chance. Five real runs of a short `peak` at scale 0.015 each had a slowest new key of 82 to 90 ms, and a median of 5.
For that schedule the model finds exactly one new key with a rival, and gives it 85 (`-disk 1.5`).

So the wait is real, but **the cliff was made by how we shortened the run.** The share of new keys with a rival is the calls from abroad, for each awake actor, times a crossing.
Cutting `awake` to a fifth at the same rates made it five times larger, which took it past the one in a hundred that a p99 looks at. With under a hundred new keys the report's p99 is the slowest one.

## Whose cost it is

The floor of a create is one round trip, rival or not, and we left it so. By that definition the second round is Berth's. We looked for a way to remove it.

In the event model, with no cost but light, this is what the first of two claims waits beyond its floor, over every pair of datacenters and every gap at which they meet:

| | Within 15 ms | Median | Worst | p99 of the cut `abroad` |
|---|---|---|---|---|
| As it is: the higher rank wins | 44% | 43 | 110 | 83 |
| Late votes still decide, if the proposer's own ballot took its own claim | 48% | 25 | 110 | 40 |
| The earlier claim wins | 54% | 0 | 150 | |
| Both | 66% | 0 | 150 | |

These were throwaway prototypes, and the explorer never saw them. None removes the wait: a rival has spent its vote on itself, and often on a neighbour, so the first claim's nearest majority is gone.
The first would loosen "no fast decision after any promise, its own included", on which lost disks were also checked, and takes the p99.9 of `abroad.json` only from 92 to 86.
The second needs the claims' ages, and lets the farthest datacenter win a storm. Fast Paxos is steadier under a rival (63 ms at p99), but pays 37 at the median of every create.

We changed nothing in consensus. Traffic in which over one new key in a hundred is asked for on two continents at once will see a p99 of about one more round trip.
