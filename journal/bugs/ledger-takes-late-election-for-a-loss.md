# The store's checker took a late election for a new history

**How it showed.** In the soak, `TestAnyOldDisksAndLongAbsencesHideNoLoss/seed=1725` ended with "shard 0 has two histories: term 21 commits beside a later one".
That seed puts back eight old or empty disks, so they were the first suspects, and with them [the rollback that leaves no witness](unwitnessed-rollback.md). Both guesses were wrong. The disks only brought about a takeover.

| Seconds | What happened, all in one epoch |
|---|---|
| 58.24 | Node 0 takes the shard over, with both other nodes. |
| 58.49 | It wins term 20, and sends that term's first entry. |
| 58.79 | It freezes, before it has read node 2's acknowledgement. So it has not reported `Elected`. |
| 59.57 | Node 2 is `Elected` in term 21, as `Suspect`, and goes on to commit with node 1. |
| 66.59 | Node 0 thaws and reads the acknowledgement. It reports term 20 as `Elected` and `Suspect`, and as `Deposed` in the same step. It has committed no batch. |
| 67.56 | Term 21 commits a batch that it proposed after that, and the test fails. |

**Cause.** The checker was wrong. Where a test allows losses, its ledger began a new history at any `Suspect` term: it forgot the committed lines, and disowned every other term. So it took term 20 for the later one, and blamed the rightful leader.

The store never promised that terms are reported in order, and cannot: a process may freeze just before it reports anything. It promises that such a term commits nothing, and that held.
There was one history, and these steps lost no write. By reading, the late leader cannot disturb the other datacenters with its rejoin either, since its surveys wait for its new life to commit (`shard/lead/term.go: Send`).

**Fix.** At each election the ledger notes the processes that still lead an earlier term of the same epoch (`store/ledger_test.go: noteOvertaken`). If one of those terms is `Elected` later, it begins no history.
That is stricter: the committed lines are kept, the late term's lines must agree with them, and any commit of its own fails the test. Before, it could have overwritten them unnoticed. Berth, the faults and the seeds are unchanged. The change was read independently.

**An option that lost.** Comparing only the terms' numbers is shorter, but would also cover a lower term that *began* after the higher one, which only old disks can bring about.

**Tests.** `TestSuspectTermThatIsElectedLateCommitsNothing` has the story with a power cut, a freeze and no old disk. With the old ledger it passes when no loss is allowed, and fails when one is. It does the same at `fd41856e`, where seed 1725 happens to pass.

With the new ledger, all 2,000 seeds passed in each of `TestAnyOldDisksAndLongAbsencesHideNoLoss`, `TestOldDisksAreNeverServedAsCurrent`, `TestLossIsNeverHidden` and `TestVouchEndsEveryWaitAndHidesNoLoss`. The package's 105 mutants are still caught.
A store whose voters vouch without a lease really has two histories, and both ledgers say so in `TestVoterThatOldDisksLeftOutDoesNotVouch`.

**What is left.** By reading, a `Suspect` term that is reported only after a later *epoch* has begun would raise the same false alarm. No seed has shown that.
