# A holder that was named after a failover confirmed a write

**How it showed.** In seed 5496151897869853133 a failover did not take the newest copy. The home had been cut off together with another datacenter, and had copied a write there. It could name that holder to a majority only after the heal, when the actor had left.
Nobody was answered, but only because the host's failover lease had run out. A host whose clock had stood still answered a write that the next home lacked.

**Cause.** A search spares a datacenter that is out of reach if nobody in a majority knows its name. `Failover.Name` asked whether a majority knows the name, and not whether it knew before the search.
The two majorities met, but nothing ordered the two events at the datacenter that they shared. That is Paxos without the promise.

**Fix.** A name counts only where the lease was granted with it, and to answer a search is to promise no more grants.

1. A shard that saves the binding of an actor which has failed over also saves that the actor has *left* that lease, and never grants it again. It saves that binding before it answers a search.
2. A home counts a name only from a Grant that grants its present lease.
3. It confirms nothing for an actor whose lease it knows to have ended. Later Grants are for a later lease.

## Why that is safe

Let home A confirm a write of an actor under lease L, on the word of holder C. Let a search for that actor be taken for complete.

- **If C answered the search,** it had saved the new binding, and took nothing from A after that. So it had the write when it answered.
- **If not,** a majority S without A answered, and none of them named C. A majority M, which may include A, saved C's name, and each but A then granted a lease no higher than L. Some X other than A is in both.
  X grants no such lease once it has answered. So it saved the name first, and its answer had it. That is a contradiction.

No step reads a clock. A clock can only withhold a grant.

- **Elections.** The name and the lease that was left are in the store, and the Grant and the answer each wait for their commit. A new leader at A counts names afresh, from answers to its own Renews.
- **X forgets the name.** It has then rejoined, and doubts its answers until A says that all is copied again. The Renew that says so has the names.
- **X forgets that it answered.** Its rejoin surveys a member of every majority, so it finds L's end decided or in flight, and grants L in neither case.
- **C forgets that it answered.** Its rejoin finds the new binding at some member of S. A search that had no majority has asked A itself, which then confirms nothing.
- **A forgets.** It has a new life, and frames for the old one are dropped.
- **A name is taken back** only once the standby, which stays named, has every actor that A knows to be its own. See the first sibling for the others.
- **The voters change.** Quorums of the old set, or of the new, meet the joint ones. Nobody uses the new set alone before every datacenter has had a Renew that A sent under the joint one. That has all the names that the old set alone had saved.
- **A declaration of loss** ends no lease, and the replacement goes on under the same number. So such an adoption leaves none. Whoever saves it ignores the lost life from then on, which is a stronger promise. [Its names no longer spare anyone](a-replacement-hid-a-copy.md).
- **Mixed versions.** No actor has a lease before `berth upgrade finish`, and 0.1.0 neither grants one nor answers a search. The two new fields are in records that 0.1.0 never makes.

**Cost.** No frame and no commit is added. The new field is in a record that each adoption writes anyway. A confirmation compares two more numbers. Nobody waits to hear of the lease's end.
In 200 simulated clusters a write, and then the first answer after the home was cut off (2.9 to 4.1 s), took the same time to the microsecond before and after.

## Siblings

| Way | Verdict |
|---|---|
| Taking a name back | **It rested on the home's clock.** A home that had heard of an adoption, and not of the end, still held its lease if its clock had stood still. Its standby soon had "all", and it took back the name of the one datacenter with that actor's last write, [as it once did with a right clock](a-name-taken-back-hid-a-copy.md). Now a home drops its lease when it hears that an actor has left it. |
| The lease in a watermark or a backup; an inspection whose wait a failover ends | They asked the same question, and the same change mends them. |
| A load, a Save, posts, a restore, an enrolment | All wait in `homesStandby.Await`, and so for `Name`. An enrolment takes its number after the wait, so that is no lower than any Grant's. |
| A call that asks to be replicated | The gateway's wait names nobody, but it begins with a reply that the host has held for the named copy. |
| A receipt that is recalled | It is part of a state whose load or Save has waited. |
| A state that is "already copied" | A refusal leaves the actor in the sender's queue, and the new binding takes it out and ends its waits. |
| A move, a destroy, and the receipts that a destroy leaves | They and the adoption claim the same version of the key. |

Reads, and a task's steps, still rest on clocks.

## Options that lost

- **Ask `Covers` in `Name`.** One line, but it only trades the host's clock for the home's.
- **Learn the end before answering a search,** as this page first proposed. The new home may not have the end itself, if another datacenter adopted the actor for it. A search would then wait for a feed.
- **Rules 2 and 3 alone.** The majority that ends a lease meets M too, but perhaps only in datacenters that the search spares. X can answer without having heard of the end.
- **Freeze the names in the decision.** Its proposer would first have to read a majority that has stopped granting, which is another round trip.
- **Count only the standby.** It changes too, and writes would stop while it is silent.

## Tests

`TestAFailoverLosesNoWriteThoughClocksStandStill`, in the simulator, stops a home's hosts, or all of its machines, with their clocks. It requires every write that a host has answered at the next home.
Without the fix 59 of 250 seeds lost one. With it none of 1,000 did, in 2,186 failovers. Those runs have elections, restarts, noise, cut links, and one other datacenter on old or empty disks.
A second reader added a change of voters to each round: none of 900 seeds lost a write, in 1,632 failovers. In a run that was not kept, the stopped home was also declared lost, and none of 395 seeds did. One more was stopped by a check of lives, which knows only of homes that are truly lost.

Each of the three rules, and the sibling, has a test in `internal/shard/failover_holders_test.go` and a mutant. If a declaration also left the lease, two of `TestFailover`'s 120 seeds would hang.

**Wrong turns.** Two of those tests at first passed under their mutants. In one the copy was never sent. In the other, the datacenter that was to miss the end had proposed it too, as nearly all do, which is why rule 1 is so seldom needed.
The simulator's checks of leases read the host's clock, and so failed at every thaw. The new runs hold a home to its sessions' true length, and do not check what hosts run under a lease.
