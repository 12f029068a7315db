# A rollback that leaves no witness is not noticed

**How it showed.** A datacenter is cut off, and takes writes. All its processes die, and all its disks go back to before those writes. It then serves without them, and nobody is told.

**Cause.** Two runs look alike. In one the writes were made, and in the other the power failed before them. Every disk, every process and every other datacenter is in the same state in both.

**Still open.** No protocol can tell them apart, short of acknowledging no write without another datacenter, which P5 rules out. The windows that could be closed have been: [one bad disk](one-bad-disk.md) and [two beside a running replica](two-old-disks.md).
What is left needs both disks that hold a write to go back, and every witness to be gone.
If those disks are empty, the shard can at least see that it may lack commits, and `berth status` then warns for 24 hours that a loss cannot be ruled out. If they are old copies it cannot: that would be a warning after every power cut.

A commit could wait for every replica that is running, so that all three disks would have to go back. That was not built. A replica that is slow cannot be told from one that has stopped, so the wait needs a limit, past which the commit is on two disks as now.
It would narrow the window by the milliseconds in which the third replica lags, and make every write as slow as the slowest disk.

**The standby has narrowed it again.** It saves the home's beat with each copy, so it is a witness of every write that has reached it, and the home then takes those writes back (`TestTheStandbyAloneWitnessesAReplicatedWrite`).
That covers every `replicated` write. What is left is a `local` write that never reached the standby, as in a cut. The test that is expected to fail now runs with the standby on.

A disk that is known to be from an earlier life [counts as an empty one](outlived-voter-counts.md) for that warning.

**Two more windows have been closed,** in which a host ran throughout and was no witness.

*Its `Saved` was lost, and the write got out by another way:* in a reply that the leader sent for it (a *rider*), in a post, in an inspection, or through the actor's next host. To the first host, an honest power cut before the commit looks the same.
So now nothing that shows a write leaves before the actor's host has a beat that covers it (`internal/shard/home/witness.go`).

- The host sends every reply, as it always did with one replica. Riders are gone, and so are tickets and `Acknowledge`, which only riders could carry.
- Before the home pushes a post or answers an inspection, it sends the host the beat in a `Witness`, and waits for the answer. A follower that catches up stops at the first such post. A new leader asks before it pushes what it has found in the store.
- `State` carries a beat, so a host is a witness of all that it has loaded.
- If the host dies first, its callers repeat their calls, and the next host answers from the receipts. Posts and inspections leave when the session ends. Posts also leave, in order, with the next host's first, or at a move or a destroy.
- Posts that wait count against their namespace's share of the Saves that wait. A host that sends only heartbeats loses its session after 13 s.
- A move, a destroy and an inquest need no wait, since other datacenters have voted on those. A backup has its own beat.

*It was out of reach for the first 3 s of the rejoin.* The shard's beat was then higher than the host's, and nobody asked. Now a shard that has rejoined with no loss asks each host, once in each term.
A sealed beat that the rejoin left out is a loss, and is reported as any late witness's is (`WitnessLate`). Once that has been reported the beat counts for nothing, so a tenant cannot use it twice.
A host also keeps the beat that it had before its present session, or one lost question would let a new beat replace the evidence.

**What is left of those.** A host that is silent for 3 s just after a commit is declared dead, and the home then shows the write without it. If that host still runs, it is no witness. No design avoids that.
The host has heard nothing since it sent the Save, so it is in the same state as in a run where the power failed before the commit. And the home cannot tell it from a dead host, whose actor must go on elsewhere with every committed write, even in a cut.

A host that got a second new session before any question had reached it used to forget the old beat. Both hosts now keep those of their last 17 sessions (`Witness.older`).
The story "and it had yet another session" of `TestAHostThatWasAwayDuringTheRejoinIsAWitnessOnce` shows that.

**A review found five faults in that change,** and each now has a test that failed first.

| Fault | Fix | Test |
|---|---|---|
| A beat could reach a returning host before the `Lease` of its new session, and replace the beat that showed a loss. | `Witness` names the session, and a host ignores another's, as it does for `State`. | `TestAHostThatWasAwayDuringTheRejoinIsAWitnessOnce` |
| A destroy erased an earlier leader's posts while they waited for a witness. The socket closed with 4410 and never had them. | They leave first. | `TestAnEarlierLeadersPostsLeaveBeforeADestroy` |
| Nothing bounded the inspections that waited, each with its page of state. A host that did not answer could have its leader keep gigabytes. | Namespaces share 8 MiB at each shard. Beyond that a node is refused, and asks again every 100 ms. | `TestInspectionsThatWaitForAHostAreBounded` |
| Each repeat of a Save with posts waited too, and counted for nothing. | A repeat does not wait. | `TestRepeatsOfASaveDoNotWaitForAWitness` |
| A full inbox dropped a host's answer to a beat as it drops Saves, so a flood of Saves could end an honest host's session. | The answer has the room that heartbeats have. | `TestAFloodOfSavesCrowdsOutNobodyElse` |

| Option | Verdict |
|---|---|
| The leader keeps riders, and sends them once the host has confirmed | Rejected. That is one hop more than the host's own reply, and more code. |
| The host confirms each Save that has posts, unasked | Rejected. It would have to repeat that, and to each new leader. One beat for each session covers all its actors, and inspections too. |
| The host pushes its own posts | Rejected. They would be lost with it, and it knows no gateway. |

**Tests.** `TestWritesMadeInACutAreKeptOrTheirLossIsTold`, in `e2e`, is expected to fail.
`TestAHostWitnessesTheLastWriteThoughOneFrameIsLost` and those of `witness_test.go`, in `internal/shard`, show the closed windows, as does the last of `sequence.test.ts`. The simulator fails if a leader sends any reply.
The audit no longer excuses the last 200 ms before a fault (`hostLag`).

These tests were of riders or tickets:

| Was | Now |
|---|---|
| `TestOnlyAWritesFirstAttemptRides`, `TestAnAttemptThatFollowsATimedOutRiderIsAnswered` | The same stories in `internal/sdkcore/host/release_test.go`, where the host answers every attempt. Three TypeScript tests changed likewise. |
| `TestALoneReplicaLeavesRepliesToTheHost`, `TestAHostHearsOfACommitNoLaterThanTheCaller` | `TestALeaderTellsOnlyTheHostOfACommitAndAtOnce`. The transcripts have no reply from a leader. |
| `TestRepeatsOfASaveAreNotKeptWhileItWaitsToCommit` | Counts `Saved` in place of replies. |
| The forged rider in `TestOnlyTheHostThatWasCalledCanAnswer`, `TestASaveWithImproperRidersIsIgnored`, four cases of `TestAttacks` | No host can make a node send a reply. The attacks with many slots and with a long name remain, without riders. |
| `TestAcknowledgedRepliesAreDropped`, and the four tests of `internal/shard/receipt_test.go` | None: the home never rewrites a receipt. |
| The slow disk in `TestOnlyAStandingQueueIsOverload` and `TestACallToASilentHostIsRepeatedDuringAnOverload` | The leader reports the wait. `TestALeaderReportsHowLongSavesTakeToCommit` shows that it does. |

Those replacements were checked independently, and are as strict. One part of `TestAcknowledgedRepliesAreDropped` had no other home: a host in the other language answers from a long receipt. The story `repeat` of `TestConformance` now has that.

**Cost.**

- A write's reply takes one more hop inside the datacenter, its bytes travel twice, and it needs the host's lease. A post or an inspection of an awake actor takes one more round trip, which a host's actors share.
- If a host dies or freezes just after a commit, those calls wait for its actors to move. Its posts, and inspections of its actors, wait up to about 3 s. If a `Witness` is lost they wait for the next heartbeat, up to 500 ms.
- Replies of 512 bytes or more again stay in their receipts for 30 s. Dropping them [had taken a node's folder from 1,520 MB to 885 MB](../heavy-writes.md) under one heavy workload, and saved no CPU.
  An inquest reads at most 4 MiB of receipts, and an actor with large replies now passes that sooner. A call that was cut short by its destroy then fails with `maybe`.
  A leader needs up to 4 MiB less memory for each shard. Hosts' memory and the quota on receipts are as they were, since hosts always counted whole replies.
- Gateways had the time that commits take from riders. The leader now reports it with its backlog, every 50 ms while it is 5 ms or more.
- The protocol's version is 7. The data folder's is unchanged: a receipt whose reply was dropped is read as before, and only a duplicate that nobody waits for can get it.
