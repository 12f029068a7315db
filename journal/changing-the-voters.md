# Changing the voters

<!-- topic: The protocol -->

There is no log in which to place a change: each version of each key is its own consensus, and a decision may rest on nothing but the old voters' votes. The new voters need share no member with those.

| Option | |
|---|---|
| Pause creates, drain, and switch | Simple, but a cut in the middle stops creates until it heals. |
| One voter at a time | Majorities overlap for one step, but a decision must still be copied before the next. `choose` also counts first-round votes within one set. So it needs the barrier anyway, several times. |
| **Joint quorums and a barrier** | Nothing pauses, and any set can follow any other. |

Each shard decides a record under `/voters`. Version n names both sets, and n+1 only the new one, or only the old to call the change off.

## Why it is safe

The invariant is that **nobody uses the new voters alone until every datacenter holds every decision that the old ones made alone.** The simulator checks it against the disks whenever such a record is decided.

1. Whoever knows version n needs a majority of both sets for everything, a rejoin included. That overlaps the quorums of a datacenter at n-1, and of one at n+1. Those two never exist at once, since n+1 waits for all.
2. It also keeps off the fast path. So all first-round votes in a version are from one set of voters.
3. Each datacenter surveys every other, and takes an answer only from one that serves and has version n. Whoever decided with the old set alone did so before it answered, so its answer has that decision.
4. If the decider has since lost its data, a majority of the old voters still has votes, which their answers show. So the barrier also waits for every version in flight in an answer, or at the asker.
5. That holds only if those answers came after the decision. So a new life or a declaration starts the barrier again. The design compared nonces between answers instead. Starting again is stricter, and takes one line.
6. A mark from before the change may be saved only by old voters. A home that proposed its change later, and forgot, could not learn from the new ones that the actor is in doubt. So the barrier waits for older marks.
7. All datacenters must pass, not only the voters. One that had not could still read from the old voters alone.
8. "Passed" names its version, or word of a change that was called off would end the next.
9. A datacenter on old disks has an old record. Its rejoin needs a quorum of the voters that it knows. All of those have passed, so their answers bring a later record, and then it needs that one's quorum too.

## What the design missed

**A deposed leader can sleep through the whole change.** Its successor passes the barrier, and the change ends. It thaws, takes an authoritative lookup, and asks the old voters, who now learn of decisions only by feeds. A read used to end on any majority, with or without the leader's own confirmed answer, so it said "no such actor" of one that existed.
The model had no Raft, and so no deposed leaders. A read now needs its leader's own answer, which follows a commit. `TestADeposedLeaderDoesNotReadFromOldVoters` has the story.

## Choices

A change begins only while every datacenter that is not lost is heard. Otherwise naming dead voters would stop creates for good: calling a change off takes both majorities too.
Once begun it needs no operator. The barrier is only in memory, so a new leader passes it again. It reads the change logs from where the feeds are complete, and so costs nothing that grows with the keys. Four datacenters changed in about 3 s.

The simulator's random seeds seldom meet rules 4 to 8, so each has a story in `shard/voters_test.go`, and a mutant.
