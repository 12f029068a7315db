# Rejoining without every datacenter
<!-- topic: The protocol -->

## The problem

A shard whose replicas have all restarted cannot tell whether its disks are old, so every power cut ends in a rejoin. A rejoin used to wait for every other
datacenter, read all of their bindings, and end on a half-second tick. That was tolerable while it was rare. Now it must take seconds at any number of keys,
and must not depend on one more datacenter being up.

## How many must answer

A shard goes on once either everyone has answered, or nobody has shown a loss and `n - majority + 1` other datacenters have answered while serving.

| Datacenters | 3 | 4 | 5 | 6 |
|---|---|---|---|---|
| Others that must answer | 2 of 2 | 2 of 3 | 3 of 4 | 3 of 5 |

**A majority that includes the shard itself is too few, for any protocol.** We wanted a power cut to heal whenever a majority of datacenters is in reach, which for five
is the shard and two others. Take datacenters a to e, with d and e cut off from b and c, and compare two runs.

1. a loses power, and comes back with its disks as they were. It is now cut off from d and e, and reaches b and c.
2. a is cut off from b and c at the moment at which it lost power in the first run. It moves an actor to d, which a, d and e decide, as a majority must be able to.
   d runs the actor. Then a's disks are put back to that moment, and it starts, cut off from d and e and reaching b and c.

a, b and c have the same disks and get the same messages in both runs. If a serves the actor in the first, it does in the second, where that is a binding from the past and a second copy.
So "serves with a majority in reach" and "bindings never come from the past" cannot both hold for three or five datacenters, and we keep the second. `TestTwoOfTheOtherFourAreTooFew` holds the line.

An answer from a datacenter that is itself rejoining does not count, since it may have forgotten the same version. So when two datacenters of five lose power
while a third is down, they wait for the third, or for an operator to declare it lost. After a power cut of the whole cluster everyone answers, and the first rule applies.

## What the silent datacenter may hold

The first design had one rule for this. The explorer and a reading of the home's rules showed that it takes three.

**A vote from the forgotten life.** e has a's vote. a forgets it, and b tells a's survey that it knows nothing. Then b votes, and e decides with a majority of which only e and b know anything.
So votes and promises list the lives that their sender has met, and a ballot drops an answer from a life that it knows to have ended. These are the crash-consistent quorums of Michael, Ports, Sharma and Szekeres,
"Recovering Shared Objects Without Stable Storage". We first meant to drop whole messages that show an unknown life, and to rebuild open instances. That would have stalled every version in flight at each restart.
Only the canvass needs to know. Acceptances need no list, because a ballot that got that far had a majority's promises before the restart, so the survey shows its version.
Reads need none either: an answer from the old life was true when it was given.

**A claim from the forgotten life.** This one was missing, and breaks agreement with a single unnoticed rollback. a proposes A, which reaches only e, and forgets that.
It proposes A' under the same first ballot, and wins on the fast path with c and d. A recovery that hears c and e takes both votes for one claim, and may choose A.
Putting the life into the ballot does not fix it: a's new life may also vote for a rival, and then the dead claim ties with the winner.
So a shard that has gone on without someone **stays off the fast path until that one has answered**. It makes no first-round claim and casts no first-round vote. Its creates take two round trips meanwhile, as do
those of a neighbour that has it among its nearest majority. When the late answer comes, the shard starts a recovery of every version in flight there.

**A destroy or move from the forgotten life.** Consensus is safe here, but the home is not. If the proposal reached only e, then e can get it decided at any later time, while a runs the actor in the belief that only it can propose.
A home proposes only after a majority has acknowledged its mark, so holders now save the marks, and show them to a survey. For each marked actor, a home that goes on without someone proposes
a version that changes nothing, and the actor stays stopped until that or the forgotten change is decided. We also considered having the others refuse a claim from an ended life,
but they cannot tell a forgotten claim from one that the home still knows of.

The shard exchanges nothing but surveys with a datacenter that has yet to answer. So what that one remembers of the old life is still there when it returns. If it shows a loss, the shard stops, rejoins with everyone, and reports the loss.

## A beat that cannot outrun its witnesses

A shard on old disks used to go on raising its beat during a cut, until no other datacenter knew a higher one. The proposal was to raise the beat only once a majority had echoed it, with a second, finer count for hosts.
We kept one count, and save for each peer the highest beat that it has been *told*. A new leader tells a peer nothing newer until that peer has answered it once, and a peer that knows more than it was told is a witness.
The same number serves for a late answer, and for a shard that has saved for hours on an operator's word.

## A survey that does not grow with the number of keys

Each shard keeps a *change log* of the decisions that it learns, and each peer remembers a position in it, as of which it had all of that shard's feed. A survey reads from there.
That is enough however old the asker's disk is: the position is on that disk, so everything before it was decided before the disk was written, and the disk has the asker's part in it.
The log is trimmed like the feed. A survey that it no longer covers, as after a real loss, reads all bindings. So does the one that survivors make in the background after a declared loss.

- **Stamping each record with a beat** needs no log, but the answering shard still scans every record. At 40 million keys and a bounded page for each round trip, that is hundreds of round trips for each shard.
- **Pulling the feeds** needs no new write. But a decision is only in its maker's feed, which may be the silent one's, and a rejoin clears the feed.

The log costs each datacenter one more small, sequential write for each create, destroy or move, in a batch that is written anyway. Calls do not touch it. We have not measured that under load.

## The operator's word

A shard that is cut off cannot rejoin. If an operator vouches for its disks, it serves as a home, once the old leases have lapsed, and goes on surveying. It does not vote, so a wrong operator cannot make two decisions.
Actors whose destroy or move it had proposed stay stopped. The word is ignored for an empty disk, and once any witness has shown a loss. When the cut heals, the rejoin ends without stopping any actor, unless some actor is marked and a datacenter has still not answered 2.5 s after the quorum.

## Evidence

The explorer has a mode with lives, partial surveys and late answers (`explorer_quorum_test.go`). `go test ./internal/shard/consensus -v -run EachPartOfTheQuorum` leaves out one part of the rule at a time, and prints a counterexample for each.

| Datacenters | Proposers | Recoveries | Faults | States |
|---|---|---|---|---|
| 3 | 2 | 1 | an unnoticed rollback | 35,063 |
| 4 | 2 | 1 | an unnoticed rollback | 579,593 |
| 4 | 1 | 0 | an unnoticed rollback, and another suspect | 43,145 |
| 5 | 2 | 0 | an unnoticed rollback | 141,152 |
| 5 | 1 | 1 | an unnoticed rollback | 341,809 |
| 5 | 2 | 1 | an unnoticed rollback | 23,260,481 |
| 5 | 1 | 0 | two unnoticed rollbacks | 611,328 |
| 5 | 1 | 0 | an unnoticed rollback and a wipe | 284,144 |
| 6 | 1 | 0 | an unnoticed rollback of the proposer | 22,689 |

It has no scope that combines a quorum with a declared loss, and it does not model marks. In 3,000 simulated runs of five datacenters with restarts, cuts and rollbacks, none failed. They had 3,169 rejoins without some datacenter,
240 actors in doubt, and 3,578 shards that served on an operator's word. The simulator rolls a disk back only when enough witnesses have seen further, so the forgotten claims above are covered by the explorer and by `internal/shard/rejoin_test.go`.

## What is left

- A loss that only the silent datacenter witnessed is reported when that returns, and never if it is declared lost.
- Such a late report at first reached only the actors that the shard had then, so moves were refused meanwhile. It now [follows the actors that have left](late-witnesses.md).
- The saved marks are on a majority, and the one member of it that answers could have lost them too. A rejoin now [learns them again](bugs/forgotten-destroy-runs-on.md).
