# A last check of changed tests, proofs and eased checks

<!-- topic: Knowing that it is right -->

A reader who wrote none of them read each change to an existing test or checker since [the last check](proofs-and-limits-checked.md), and that check's own, up to commit 9d3f905b. It tried to refute each new proof, and went through the tests that had been eased before 0.2.0.
The verdicts come from reading, except where a run is named. Nobody else has read the tests that this reading restored or added.

## Tests

| Change | Verdict |
|---|---|
| The test of lists-shrink-the-window got real lists | **It did not test its fix.** It passed with no floor, in 5.4 s, since a detour's window now grows. It now allows 5 s, and takes 3.8. The old test passes too, and is back. Both take 14.8 s with neither fix. |
| The store's simulator runs at the newest version | **Looser.** The limit of 2.5 s holds only before an upgrade is finished, where nothing tested it any more. Its test runs at version 2 again, and fails if that lease is cut to 2 s. The whole package also passed once at version 2. |
| `TestARecoveryDoesNotWaitForAnEvacuatedDatacenter` is an expected failure again | **Looser.** It went back to a minute for 10 s, lost its check of the state, and took the place of the test of a datacenter that never held a copy. All three are back. |
| The test of lost-standby-fails-replicated-calls | As strict. The old one passes unchanged, and the mark went to a harder case. |
| That of socket-starves-behind-moves | Acceptable. The old one refused every call for 40 s, so only a socket that never closes could pass. The new one fails if no call asks for a turn. Its home is a model, and the real load closed no socket even without the fix, so **no run has shown that fix working whole.** |
| That of language-change-locks-a-table, aimed anew twice | Acceptable. Each function that it left now runs in both SDKs, in `statements.txt`. But they were added one by one, and `decimal` of a `REAL` still locks a table. |
| Those of old-clients-reads-stop-writes and retried-read-fails-beside-old-host | As strict. Each old story passes, one with a longer reply, and the marks went to another host. The tests of saved marks now wipe the host's memory, or that would have passed them. |
| That of recovery-waits-for-receipts | Acceptable. It now lets its write be copied, and checks the state. The mark went to large replies. |
| Most seeds copy no brief receipts, though nodes do | They still reach the wait, but **only the older features met the copying.** `TestEveryFeatureMixedWithCopiedReceipts` adds the rest, and passed 250 more seeds. Without a standby it changes nothing. |
| TypeScript's streams, in `cluster.test.ts` | The default client had lost the tests of a frozen reader and of a node's death on a real cluster. The change was undone, and both are as they were. |
| The late change inside a closure | The same: undone, and its expected failure is as it was. |
| The transcript of inner steps, changed twice | Acceptable. It demanded a false failure, and then a name that hid a repeat. Each new story is as exact, and what the second gave up is listed, as queue-fails-a-retried-step and retry-meets-running-inner-step. |
| The tests of a repeated name | Stricter. A race chose between two stories, and now each has its test. |
| `TestAFailoverSetsAsideNoWriteThatWasNeverAnswered` got a mark. The tests of vacant datacenters, and four mutants, are gone | They went with fixes that were undone. Both bugs are listed. |
| `turn_test.go` was overwritten by another test's file | It is back. No other test's name has gone unaccounted for since 0.2.0, but for one of the upgrade's, which now takes each release. |
| The transcript of a wait at a quota; four rewritten mutants | As strict. The first saves two more bytes. Each mutant is the same mistake, and was run and caught. |
| The simulator skips a state that is half set aside | Acceptable. No salvage reads one, and it is checked once it is whole. |
| The tests of a returned home | Stricter: one now checks a date. |
| Tests of hot keys, large calls, moves on a full disk, old files, imports, leases and clean restarts lost their marks | The same assertions, or more. |
| The last check's release in the audit, and its excuse for an omitted actor | Stricter. A scenario that releases whenever it meets a hold (`releasing`) is not counted as having released, so it may still get a second release. |
| The script of array-subclass-is-saved takes `actor_panic` too | As strict. That is what a `TypeError` is documented to give. The copy was not kept, so it was made again: it shows the bug in 0.2.0, and passes now. |
| That of restarts-erase-set-aside-copy has `local` writes | As strict. It was made again too, with 2 s for those to be copied. It still requires that the first salvage finds them. It shows the bug in 0.2.0, and passes now. |

## Proofs

| Page | Verdict |
|---|---|
| [restart-fails-whole-tasks](bugs/restart-fails-whole-tasks.md), a third datacenter | **It fails for four or more.** It needs a home and a holder to go on with no majority, which is not promised. The page now has a design. It holds for two or three. |
| [cut-off-home-stops](bugs/cut-off-home-stops.md) | It holds: some moment of a cut stops the actor in any design. **It does not show that 1.25 s must,** as the page's first line said. |
| [interrupted-restore-is-shut-out](bugs/interrupted-restore-is-shut-out.md) | It holds. To hold an actor from the restore's first piece was the only design found. 0.2.0 promises that hold only before an upgrade is finished, and it would miss the actors that were not reached. |
| [release-erases-only-copy](bugs/release-erases-only-copy.md) | It holds. Two rollbacks to one disk, and each way of numbering a state without a Save, were tried on paper. Each takes a generation of the present life, so no old number can rise above a newer copy's. |
| [rollback-fills-the-disk](bugs/rollback-fills-the-disk.md) | It holds, if that does. Each path that puts another state in a copy's record clears its ancestors. |
| [Two datacenters forget a destroy](bugs/forgotten-destroy-runs-on.md), which narrowed an assumption | It holds for either order of the rejoins, for elections between them, and for a home that forgets twice. An answer that leaves out marks still counts when everyone answers. That looked like a gap, and is none: the page now says why. |
| [inner-retry-is-guessed](bugs/inner-retry-is-guessed.md), a run whose host dies | It holds only by the letter of "makes it anew". The guest who is refused would have been refused with no fault too, so the design that was taken out gives no wrong answer. It trades that promise for the loop's second write. |
| [late-write-is-silent](bugs/late-write-is-silent.md) | It holds for the loss, while a transaction ends at one instant. For the silence it gives costs, and claims no more. |
| [recovery-waits-for-receipts](bugs/recovery-waits-for-receipts.md), that no call runs twice; [restart-misses-lease](bugs/restart-misses-lease.md), the longer lease | They hold. The simulator checks the first against what the home had saved. |
| [queue-fails-a-retried-step](bugs/queue-fails-a-retried-step.md) | It holds while all tries share one handle of their task. It does not show that another task must hang. |
| [handshake-flood-shuts-out-newcomers](bugs/handshake-flood-shuts-out-newcomers.md) | It holds for any order, at today's price of a handshake. |
| "No design" in [frozen-reader-keeps-stream](bugs/frozen-reader-keeps-stream.md), [refill-never-ends](bugs/refill-never-ends.md) and [event-source-has-no-step](bugs/event-source-has-no-step.md) | **Too strong.** HTTP/2 has pings, writers can be slowed, and an ID can go without its step. The pages are mended, and no promise had been narrowed. |

## Checks that were eased before 0.2.0

Each run was made once, on three cores of a busy machine.

| Row | Verdict |
|---|---|
| tiny-queue | Confirmed. Only queues under 64 KiB are eased, which no sender now has. Without that, 195 seeds passed, five that once failed among them. |
| failures-turned-into-limits | Restored. All four are expected failures again, and known issues. |
| audit-got-more-cores | Open. No limit changed, but only a run of the audit's plan settles it. |
| promises-given-up | Not eased: none is reported as held. Those that are open bugs now name them, and the rest are as in 0.2.0. |
| audit-waits-35s | It hides recovery-waits-for-receipts, which it now names and counts. It is wider than what is left of that bug. |
| setup-moves-actors-back | It hides flood-of-creates-caused-a-failover, which now has its test. A failover with no stall fails the run, but any node's stall excuses its datacenter. |
| surge-test-eased | It hides large-writes-outlast-a-surge and journals-outlast-a-burst, which each have an expected failure. The 149 calls are what a node can carry at the measured cost. |
| many-shards-test | The hard form passed, with the race detector, at a load average of about 80. It stays in the soak, since it depends on the machine. What is left is many-shards-multiply-hosts-work. |
| mixtures-left-out | Mostly restored: see below. |
| helpful-operator | It no longer destroys interrupted imports. The rest hides shard-waits-for-a-node-that-left and forgotten-removal-splits-rosters, which it now names. |
| swaps-drop-p5 | As strict. Each seed is also run with callers who wait, and held to P5. |
| late-holder-spared | Confirmed. That bug has its own tests and mutants. Without the excuse 151 seeds passed, so it is seldom used. |
| soak-only | It hides nothing by itself, but CI leaves out about 70 long tests, and the only test of moved-state-stays-in-files. That passed. |
| small-easings | Seven rounds still fail, with 52 adoptions for 100, and no promise names that speed. The second for a stale lag only waits longer before a fault. The roll still lacks the race detector. |
| conformance-by-chance | No story was eased, and a small machine now runs fewer at once. The four stories passed in both languages. A stall of over 4 s can still fail `tasks`, by a retry that is right. |
| others-by-chance | None was eased. The three in Go passed, and `survival.test.js` was not run. That of memory can meet large-calls-crowd-out-work and calls-repeated-for-nobody. The long one of disks still demands more than a node frees. |

| Mixture that was left out | Now |
|---|---|
| A failover's time, with a list | Timed if the list has three datacenters or more. 150 seeds passed. With two, [none is possible](bugs/no-failover-in-a-list-of-two.md). |
| Evacuation and retirement on the real store | Added. 400 seeds passed. They have no drill: 2 of 40 seeds drilled the evacuated datacenter, which cannot be home to the actor that a drill times. |
| The same after a surge | Added. 60 seeds passed. |
| The same with a bare majority | 1,060 seeds passed. It is not added, since a move that is cut meets cut-off-home-stops by chance. The excuse now names that. |
| SQL with every feature | 24 seeds passed. It is not added, since they took two minutes. |
| A sole voter's disks | Still left out. That is forgotten-destroy-runs-on and lone-datacenter-repeats-generations. |
