# Why this consensus
<!-- topic: The protocol -->

A new key must be claimed once, from any of five datacenters, at the price of one round trip to the
second-nearest. A conflict on one key must not stall it, and neither may a dead proposer.

## The alternatives

These figures were measured for the starting design, over the same round trips, and were not repeated here.
They are ms at p50 for a new key, from us-east / us-west / eu-west / eu-central / ap-northeast.

| Design | New key | Why not |
|---|---|---|
| One leader (etcd) | 78 / 144 / 154 / 169 / 229 | A trip to the leader first; killing it stalled everyone for 1.5 to 3.4 s |
| Fast Paxos, 4 of 5 (floor) | 90 / 130 / 130 / 145 / 150 | No fast path with two datacenters down |
| EPaxos | 78 / 103 / 78 / 93 / 153 | On one hot key its dependency graph took 6.2 s at p99 |
| Rivet 2.3.19 | 239 / 279 / 228 / 244 / 370 | Gave two actors to 28 of 200 raced keys |
| **Per-key, 3 of 5 (floor)** | 75 / 100 / 75 / 90 / 150 | |

Claims conflict only on the same key, so there is nothing to order across keys. Berth keeps EPaxos's small fast
quorum and drops its graph. The quorum can be that small because only the proposer decides on the fast path:
a recovery that hears from a proposer may discard its votes.

## What was read

None of the papers was available in full. The safety argument (in `canvass.go`) is our own, and rests on the explorer.

| Paper | Read | What it gave |
|---|---|---|
| Ryabinin, Gotsman, Sutra, *Revisiting Lower Bounds for Two-Step Consensus* | Abstract | Deciding in two steps with e down, and surviving f, takes max(2e+f-1, 2f+1) processes. For e = f = 2 that is 5, where Fast Paxos needs 7. For e = f = 3 it is 8, which is why we stop at six datacenters. |
| The same, *Making Democracy Work* (EPaxos\*) | Abstract, and a third party's summary | The same bound; EPaxos's recovery had bugs. |
| Sutra, *On the correctness of Egalitarian Paxos* | Abstract, start of the introduction | One ballot variable is not enough. A Vote keeps `promised` and `accepted` apart, and that bug is a mutant. |
| Tollman, Park, Ousterhout, *EPaxos Revisited* | Abstract, start of a review | The median is optimal but the tail is over four times Multi-Paxos's. So conflicts are measured below. |
| Michael et al., *Recovering Shared Objects Without Stable Storage* | Abstract | A quorum during which a member lost its memory does not count. |
| Moraru et al., *Paxos Quorum Leases* | Abstract, start of a review | Bears on freshness leases, not on this package. |
| Moraru et al., EPaxos (SOSP 2013) | Not found | Known only through the others. |

## Choices made while writing it

- **A proposer acts on the first majority of answers.** Waiting for more might save the fast path, but with two
  datacenters down they never come. So a conflict needs no timer: everyone yields to the highest-ranked claim.
- **An acceptance carries its value,** and counts for the ballot's owner too. A datacenter that cannot hear the
  owner still accepts and decides.
- **A ballot is (round, rank, owner),** not (round, rank). Two configurations that disagree on ranks then cost speed, not safety.
- **A Vote holds one claim.** Once there is an acceptance, no ballot looks at the first-round vote. A vote on the wire is one number.
- **There are no refusals and no resends.** Every message reports a change of the Vote. An outbid recoverer waits for
  whoever promised the higher ballot, or for its own next try. This was reasoned, not measured.

## Latency

From an event model around the real code, in which only the round trips cost time and there are no timers:
`go test ./internal/shard/consensus -v -run 'Claim|Conflicts'`.

| Race | The slowest caller waits, ms |
|---|---|
| One proposer | 75 / 100 / 75 / 90 / 150: the floors |
| One proposer, any two datacenters down | one round trip to the farther survivor |
| Four at the same instant | 157.5 to 177.5, by which four |
| All five within 100 ms (1,000 races) | median 166.5, worst 259 |
| The same with one down (5,000) | median 195.5, worst 334 |
| The same with two down (10,000) | median 300, worst 347.5 |

So the design's 178 ms is right for simultaneous claims but is not the worst case: staggered ones are slower.
A create costs this package 4 allocations in each datacenter, and about 4 µs over all five on a busy 32-core machine (`-bench FastPath`).

## The explorer

It drives the real `Instance` through every state within a scope, with any loss, duplication, reordering and
restarts. It checks agreement, validity, and that every majority knows of a decided version.
`go test` covers 121,526 states in seven scopes of 3 to 6 datacenters. The soak took four minutes on a busy 32-core machine:
`BERTH_SOAK=1 go test ./internal/shard/consensus -v -run Soak -timeout 30m`.

| Datacenters | Claims | Recoveries | States |
|---|---|---|---|
| 3 | 3 | 2, by anyone | 939,369 |
| 3 | 3 | 3, by anyone | 3,864,923 |
| 5 | 5 | 0 (first ballots only) | 944,416 |
| 5 | 3 | 1, by anyone | 5,292,204 |
| 5 | 2 | 2, by two given bystanders | 10,177,102 |
| 6 | 2 | 1, by a given bystander | 545,779 |

It found no violation. These are states after reduction, so they do not compare with the 298 million of the design's model.
Five datacenters with two claims and two recoveries *by anyone* did not finish in ten minutes. No scope here has a lost disk.

The first version did not finish five datacenters, two claims and one recovery in 88 s. For five datacenters and three claims it had
1,481,629 states. Merging decisions that can be learned again, and forgetting a vote once there is an acceptance, left 99,073.
Dropping answers to ballots that are over left about 15,000. That last step assumes that the code ignores such answers, so the explorer checks that too.

## The checks can fail

`go test -tags mutants ./test/mutants` plants ten bugs in this part of the package: five of the design's six unsafe readings, Rivet's, Sutra's, and three more.
The explorer catches each in under a second and prints the steps. The sixth reading, telling a decision before it is durable, is the directory's to get wrong.

Writing them exposed a bug in the explorer. Code that sends without saving can send the same message for ever, and the
explorer took each repeat for a new state.

Later entries: `consensus-rivals.md` measures the alternatives, and finds that a tuned Fast Paxos loses less with two datacenters down than is supposed above.
`lost-data-in-consensus.md` adds lost disks.
