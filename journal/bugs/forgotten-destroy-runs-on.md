# A destroyed actor ran again if its destroy was forgotten

**Found by** a reading of the documents and the journal, where it was [written down as a limit](../../docs/guarantees.md). A destroyed actor ran again if its home and another datacenter lost the destroy while a third was away, or if a lone datacenter's disks went back.

## Two datacenters forget, and a third is away

**A wrong proof.** This page said that no design avoids it, short of a rejoin that waits for every datacenter. Its story had a, b and e decide a destroy, and b forget that and rejoin before a did.
But b must hear from three of the other four, so from a or e, and learns the decision again. While both are rejoining, both wait for e. That story never happened.

**Cause.** What b did not learn again was a's *mark*, which is all that tells a of a proposal that has reached only e. So a marked the key at b and e, b went back and rejoined, and a proposed, went back, and rejoined without e.
It ran the actor, and e could get the destroy decided behind its back.

**Fix.** Marks now outlast a rollback as votes do (`shard/directory/mark.go`).

- A survey's answer has the sender's own marks, and those that it keeps for other homes. A shard that rejoins saves them all. Its quorum includes another member of each mark's majority.
- That member may get the mark only after it has answered. Its acknowledgement then tells the home of b's new life, and a home no longer counts what an ended life has acknowledged.

| Option | Verdict |
|---|---|
| A rejoin waits for everyone | Rejected. One absent datacenter would stop any that has had a power cut. |
| An answer counts only if its sender has had a `Grant` from the asker since its own rejoin | Rejected. Two datacenters that lose power together could not count for each other, as `TestOnlyServingDatacentersMakeAQuorum` requires. |

**A fault in the first version.** It also took over the position of the home's log that is saved with the marks. A home that had never sent that position there took it for a witness of a loss, after nothing but restarts. Two seeds of `TestEvacuation` showed that.

**Cost.** `Surveyed` has two new fields, which earlier releases neither send nor read. If other homes' marks exceed 3 MiB they are left out, and that answer is no part of a quorum.
It still counts if everyone answers, which is safe. The home then shows its own marks, or else has a new life that all the others have met (`torn`), so that e shows the proposal or will never take it.

**Tests.** `TestARejoinRelearnsTheMarksOfASilentHome` and `TestAnEndedLifeDoesNotCountTowardAMarksMajority`, each with a mutant. The explorer does not model marks, so the argument above is all that covers other orders.

## Everyone who knew forgets

**This is open, and no design avoids it.** Each case has a twin with no destroy, in which Berth has promised to serve.

- *A lone datacenter.* In one run it destroys the actor, every process stops, and the disks go back to before the destroy. In the other the power fails at that earlier moment. Disks and processes are then the same, and a power cut must need no operator.
- *A majority.* In one run it decides the destroy while the others are cut off, as a majority must be able to, and then all of its disks go back. In the other it only loses power at that earlier moment. Even with everyone in reach, nobody can tell the two apart.

[The guarantees](../../docs/guarantees.md) assume both away.

**Test.** `TestADestroyOutlastsALoneDatacentersRollback` shows the first, and is expected to fail.
