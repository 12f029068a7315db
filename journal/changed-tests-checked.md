# A check of changed tests and narrowed promises

<!-- topic: Knowing that it is right -->

A reader who wrote none of the changes read each change since 0.2.0 to an existing test, checker, simulator excuse or mutant, up to commit 9ed86f09, and held the manual's changes against the promises of 0.2.0.
The verdicts come from reading, except where a run is named.

## Tests

| Change | Verdict |
|---|---|
| P5 excuses `not_replicated` after a restart (`noHolder`), and so does the simulator's `kindMayWait` | **Looser, and the old check was right.** The product changed: see the wait for a holder, below. Any one node's restart, or a wait for receipts, was enough. It now takes enough nodes for a rejoin, and a datacenter out of reach (`TestALocalCallWaitsForAHolderOnlyAfterARejoin`). It still ignores the kind, and how long ago the restart was. |
| P5 excuses a replicated call whose home has no majority (`unnamed`) | **Looser than the product needs,** which is only a first answer for a kind and a holder. It would pass a home that refused them all beside a working standby. The excuse now ends once the actor has had a replicated answer under the same cuts. A history does not show the holder, so `TestAKindsFirstReplicatedAnswerNeedsAMajority` covers a name from before the cut. |
| `TestATaskWaitsForOtherActorsTasks` runs in a bubble | **Its timing was changed, and the race remains.** `actortest` now waits 1 ms before it moves its clock. In a bubble that is exact, but a user's test on a busy machine can still lose the race. |
| The bits of `unevenSeeds` | Its first bit changed the workload of two recorded seeds. It now takes three, which no recorded failover seed has. |
| P6 skips a `Replayed` call | Acceptable. A saved reply is rightly old, and the flag comes from the simulator's own record of the run. |
| `inspectReceipts` skips keys with `?` | Acceptable. They mark calls that wrote nothing. Nothing there checks the marks themselves. |
| `awaitsRecovery` if the standby was ever on; released records stay; interrupted recoveries go on under "off"; only a release erases | Acceptable. The old tests demanded the erasure that lost state. |
| `requireCopied`, `failoverMayLackCopies` and `local` answers after a switch | Acceptable. Only `switchSeeds` reach them, which no recorded seed has, and `requireNoLossBySwitch` takes over. They stay off after the standby is on again, which is longer than needed. |
| `listSuits` wants two listed datacenters for a replicated kind | Acceptable. With one there is no standby. |
| `inspectRecovery` goes by `RecoveredFrom` and `CompareAge` | Acceptable. It now shares the product's comparison, but `inspectLastWrite` checks that from outside. |
| `TestAFailingHookBacksOff`, `TestWhatMarksAddToASave`, the transcripts' sizes and Saves | Acceptable. They follow intended changes, and are as exact. |
| `TestTornTailIsDropped` | The old test was wrong: it dropped an acknowledged frame. That case is now required to be corruption. |
| `TestNoGenerationIsTooLargeForADouble`, `TestAnActorWithHalfAStateNeverPassesForOneThatSavedNothing`, `TestAReadAfterAReleaseLeavesTheBackupRestorable` | Acceptable. The first now runs only at cluster version 1. |
| The upgrade tests | Stricter. None lost 0.1.0, and most gained 0.2.0. A coordinator's death, and going back after lost writes, still start only from 0.1.0. |
| P9, `unwitnessed`, an awake actor's reads, `owesRound`, late changes in Go, `knownbug`'s patterns, marks that were removed | Stricter. |
| Rewritten mutants | Each is still the same mistake. The six that their authors had not run were run, and all were caught. |

The audit is unchanged, and its Y7 rightly forbids the wait for a holder.

## Promises

| Promise | What narrows it | Does a proof hold? |
|---|---|---|
| A cut-off home serves its own | [A move under way](bugs/cut-off-home-stops.md) | **Yes.** A lost claim and a lost answer look alike. P5 already left this out. |
| The same | [A replicated kind's reads stop after 3 s](bugs/replicated-read-has-one-copy.md) | P5 already left this out. The page has no proof, but there is one: a cut and a destroyed standby look alike. |
| A retired datacenter never serves again | [Founders on images, out of reach](bugs/retired-founders-serve-again.md) | **Yes.** They cannot tell that from a power cut, after which they must serve. The manual still promises it with no exception. |
| A failover kind goes on elsewhere | [A list of two](bugs/no-failover-in-a-list-of-two.md) | **Yes.** It needs two datacenters, and may use no third. |
| The same | Over 64 namespaces that are behind | No proof. It is a bound on a table. |
| A frozen reader is cancelled in 5 s | [HTTP](bugs/frozen-reader-keeps-stream.md) | **Yes** for plain HTTP. For the TypeScript client it is rightly an open bug. |
| No superseded handler starts | [A freeze just after the check](bugs/superseded-handler-starts.md) | **Yes.** |
| No `local` write waits for its copy; a shard serves 10 s after a power cut | [The wait for a holder](bugs/rollback-drops-replicated-write.md) | **No.** It shows that an actor with replicated writes must wait, since old disks and a restart look alike. That its whole kind waits, and that [a kind that was once replicated](bugs/rollback-drops-once-replicated-kind.md) waits for every datacenter for good, is a choice of cost. The fix is worth it, and the promise is narrower. |
| No `local` write is refused for its copy | [Writers that outrun it get `overloaded`](bugs/overload-starves-the-copy.md) | **No.** 0.2.0 kept this, and let fast writers lag. The reference on durability now says both. |
| Alarms, schedules and tasks go on through cuts | [A call that is in doubt for over 9 minutes](repeated-work.md) | **No.** "Nobody can tell" is true only once receipts expire. The page's own table has a design that keeps both promises, and rejects it for its cost. The manual's "however late" is also too strong, since a full disk or quota leaves no note. |
| Work is quarantined after two hosts | [Slow work kills up to seven](bugs/slow-killer-escapes-quarantine.md) | No proof, and the manual still says two. |
| Only one SQL function's call outlasts the time limit | In Go, a search does too | No proof. Node.js interrupts it. |
| A request takes effect at most once | [A move over HTTP from TypeScript is no longer in its binding](bugs/fetch-destroys-run-out.md) | No proof. A late attempt could move the actor again after a failover. It has not been shown. |

Three figures changed with no proof, for the sake of other promises: the longest back-off is 4 minutes, hooks may have 2,048 alarms, and SQL's deletes and migrations may pass a quota by a bounded amount.

## Tests that depended on the machine

Their author lists these. A reader who did not write them has [checked them](proofs-and-tests-checked.md#tests).

| Test | What was wrong | What it does now |
|---|---|---|
| `TestAsManyStepsAsAnActorMayHaveCallAtOnce` | It allowed 15 s of wall time, and CI took longer under the race detector. A profile shows linear work: 1.3 s for 65,536 calls, and 9.6 s with the detector. | The same workload, with a mark on each call that any visit wipes. It allows no visit by another step's event, and now also while calls are answered. It fails if every event visits every step. |
| `TestDrainingQueuesTakesLinearTime` | It allowed 20 s of wall time. | The same 60,000 keys. A deletion that a scan has passed comes back unannounced, so a second visit fails the test. |
| "draining queues takes linear time" | The same, in TypeScript. | The same keys, and at most two seeks for each scan. |
| `TestATaskWaitsForOtherActorsTasks` | It had been moved into a bubble, which hid [a race](bugs/test-clock-moves-early.md). | It runs on real time again, and then in the bubble. |
| `TestConformance` | It began its 96 stories at once on any machine. On a small one their processes starved the nodes of leases, and a task was [rightly retried](tests-that-failed-by-chance.md#a-tasks-extra-retry-on-a-starved-machine). | Under 32 cores, two stories run for each. No story has changed. |
| The slots of `e2e`, and `go test -timeout` | A cluster of one node held as many cores as one of fifteen. The suite took 23 of its 30 minutes. | [Shares go by size](tests-side-by-side.md#small-clusters-take-half-a-slot). A package may take 50 minutes. No test's own limit has changed. |
| `TestAMigrationKeepsActorsThatCallEachOther` | It ignored a refusal of its deposit, and restored once one shard of two knew a kind. | The deposit and the last reads are repeated under one key, and it waits for both shards. The sums that it demands are the same. |
| `TestALaterRunMeetsTheSameFailureFirst` | Its goroutine slept for 20 ms of real time, so a stall turned it into the expected failure beside it. | The same delay and demand, in a bubble. |
| `TestWorkUnderWayGoesOnAfterAnUpgrade` | It waited in vain if the call that it interrupts was refused as `overloaded`. | It repeats that call for that refusal alone. |
