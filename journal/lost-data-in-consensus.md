# Lost data in consensus
<!-- topic: The protocol -->

A datacenter can come back with an old or empty disk, and one with a single replica must suspect that at every start.
It surveys the others and comes back through `consensus.Rejoin`, *unsure*. A ballot then needs a majority that is sure,
or everyone who is not declared lost. The design's model had not covered the second case, so the explorer was extended to.

## The first counterexample: a tie

e wins on the fast path with the votes of c and d. a has b's vote for a rival claim. d and e are declared lost, and a restarts.
Being unsure, a no longer rules its own claim out. Each claim shows one vote, and the first version chose a's.

A winner that shows so few votes has a proposer who lost data, or that proposer would answer with the decision. So a tie
goes to the proposer who is declared lost or is known to have lost data (`forgot`). See `testdata/tie_after_two_lost.txt`.

## What the explorer does now

It runs the real `Instance` and `Rejoin`. A disk may be wiped, or go back to any state of any of its lives, noticed or not.
A datacenter may restart with nothing lost, alone or with all the others. It may be declared lost, which the others hear at
different times, and be replaced. Each peer answers a survey at a time of its own, even while it rejoins too.

Agreement is checked against forgotten decisions as well, and so is "every majority knows of a decided version".
In every state where nobody is rejoining or has decided, each datacenter that knows a claim must be able to finish
the version from the disks alone, with the forgotten decision if there is one.

The survey itself is a model of the directory's, not its code. Its network stops less than the real one does (`explorer_survey_test.go`).

## What it found

**A decision can slip between two answers.** a proposes, and b votes and loses its disk. c tells b's survey that it knows nothing, then
votes for a. a decides and loses its disk, or is declared lost. b has now heard nothing from anyone, and comes back sure. With d and e it is a
majority that knows nothing of a decided version. With a second proposer, two claims were decided.
Asking every datacenter is not enough: no answer may be older than the life that gave another, or than the declared loss of one
who gave none. Otherwise the survey must be repeated. Only the caller can see to that, since b never opens an instance.

**An old disk can bring back a dead claim.** Only a and b know of a's claim, and both are wiped. a claims again, under the same ballot, and wins.
Then a is lost and b gets its first disk back. Its vote for the first claim passed for a vote for the second, and recovery chose the first.
`Rejoin` now drops the first-round vote of a datacenter that is known to have lost data; the argument never counted on those.
See `testdata/vote_from_an_older_life.txt`.

**One unnoticed loss can break agreement.** We expected it to take two. It takes these three together:

1. The proposer that won on the fast path forgets that, and nobody notices.
2. One of its two voters loses data too, noticed or not, or is declared lost.
3. The proposer of a rival claim is unsure.

Scopes that lack any one of the three are safe. This is an assumption and not a bug to fix: the disks are then the same as if the rival had won
and forgotten. Going back to the disk of an earlier life must be noticed too, or the dead claim returns.

`go test ./internal/shard/consensus -v -run Assumption` prints a counterexample for each assumption.

**A bug in the explorer.** It reported a decision that nobody had voted for. Its cache of what a datacenter has been sent could mix up two receivers.
Fixing that changed three of the thirteen older scopes, each by about 0.1% or less, and they still hold.

## States

`go test` covers 220,955 states in eight scopes. The soak covers 44,590,697 in fourteen, in about five minutes on four cores of a busy 32-core machine:
`BERTH_SOAK=1 go test ./internal/shard/consensus -v -run LostDataIsSafeSoak -timeout 30m`.

| Datacenters | Proposers | Recoveries | Faults | States |
|---|---|---|---|---|
| 3 | 2 | 2 | a rollback | 465,749 |
| 3 | 2 | 1 | one rolled back twice, one suspect | 440,005 |
| 3 | 3 | 1 | an unnoticed rollback, a shared power cut | 1,154,453 |
| 5 | 2 | 0 | a shared power cut | 6,787,418 |
| 5 | 2 | 0 | two lost, a shared power cut | 19,297,007 |
| 5 | 1 | 0 | one lost, one wiped, a shared power cut | 2,912,311 |
| 5 | 2 | 0 | two rolled back, one suspect | 1,203,134 |
| 5 | 2 | 0 | two lost and replaced, one suspect | 481,894 |
| 5 | 1 | 1 | two rolled back twice each | 6,445,552 |
| 5 | 1 | 2 | one lost, one wiped | 2,006,720 |
| 5 | 2 | 1 | one lost, one wiped | 1,401,944 |
| 5 | 2 | 0 | unnoticed rollbacks, three scopes | 1,994,510 |

Each scope names who suffers which fault, and most name who recovers. The finishing recovery comes on top of those counted, in one order of delivery.
No scope has four or six datacenters.

Seven mutants cover these rules. One of them, a `Rejoin` that ignores the others' promises, survived at first: it takes two recoveries to show, so a scope was added.
