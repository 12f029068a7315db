# The real store in the simulator
<!-- topic: Knowing that it is right -->

## The problem

[The simulator](simulator.md) ran a model of the store, in which a datacenter's shard had one disk. So it could not lose one disk of three, and nothing tested the store's rule for old disks
together with the directory's rejoin that depends on it. It also drew only three or five datacenters.

## What it does now

A seed with the bit `storeSeeds` has 3 to 6 datacenters of 1, 3, 4 or 5 nodes. Each node runs the real store, with Pebble, on a file system in memory, and sends Raft's packets over the simulated network.
`store.Stepper` drives the store's logic on the simulator's one goroutine. The bit combines with those for alarms, sockets, agents, deploys and restores.

| File in `test/sim` | |
|---|---|
| `realstore.go` | Wires the store as `node` does: ticks, closed and refused connections, reach, and the balancer. |
| `storefaults.go`, `split.go` | Faults of single nodes, links and disks, and moves of replicas. |
| `history.go` | Builds a tree of all entries that any replica applies. It requires one history at a time, no loss without damaged disks, and a Suspect term after any loss. The older invariants read that history. |
| `drills.go` | One drill for each row of P7's table, with its limit of 10 s. |

On the store from before [the rule](vouching.md), about 30% of 793 seeds failed, all of them as a hidden loss or a missed limit.

## Why the model stays

| | CPU for each seed |
|---|---|
| The model | 0.15 s |
| The real store, in the first version of these seeds | 0.7 s |

Longer runs aimed at one datacenter have since raised that to over a second. Replacing the model would make the simulator's tests and its 48 mutants at least five times as slow.
We expected Pebble to be the cost, and planned to put a map in its place. But opening stores was 5% of the profile. The rest is spread over the log's writes (14%), Raft (13%), and more nodes for more seconds.
So there is no second implementation of the store's data. The model also does things that the contract allows and the real store seldom does, such as leaving a deposed leader running for 5 s.

## Random faults were not enough

With faults drawn one by one, 2,000 seeds found only the first bug below, and the mutant that removes a voter's lease survived 200. A second history needs four or five faults in the right order.
So one fault now is that order, with the details left to chance: a node falls behind, the shard goes on, and other nodes restart beside it on disks from that moment. It found the second bug in 9 of 452 seeds.

## What it found

- **A shard was handed back in the middle of its rejoin,** which then began again. 9 of 623 seeds missed the 10 s. A leader now keeps its shard while it rejoins.
- **A voter that had missed up to 3 s vouched for two old disks,** since its lease still held. The shard then served the past, for as long as a cut lasted. To vouch for two, a voter must now have been in touch until 1 s before they stopped.
  Never vouching for two would close the window altogether. But two nodes that crash together in a cut would then wait for the heal, which P5 does not allow for.
- **A returning disk does not show the loss of its very last write.** A disk learns that an entry was committed only with the next write. Reporting every extra entry would report a loss after most power cuts in which the leader stays off, so P6 states the window.
- **A takeover can commit a move that its shard had never committed.** A leader that had been replaced wrote its claim to its own log alone. The next leader woke the actor again. Then the other two disks went back, and the takeover chose that log.
  The move was decided with the earlier copy of the state, so a generation ran in two places and the actor was not told. It took one seed of about 5,000, and the model could not have shown it.
  A home now saves a move as an intent, which every later leader carries out, and votes for it only once that has committed. A rejoin drops an intent. That costs a move one more local commit.
  Dropping the home's own claim after a reported loss would not do, since another datacenter's survey can take it up before the loss is known, as happened in that seed.

## The simulator's own mistakes

All three showed as two histories. Terms and first entries repeat after a loss, so an entry is identified by a digest of its whole path, and by who proposed it.
A thawed leader may still apply what it proposed before it was replaced. And an entry of an old term that a takeover commits belongs to the new history, however late it was proposed.

## What it does not cover

- A run ends early, and counts as passed, at a loss inside the windows that P6 and P7 exclude. That is about one run in 300.
- Nodes that are added or removed, full disks, torn writes, and an operator who vouches wrongly. The store's own seeded tests have those.
