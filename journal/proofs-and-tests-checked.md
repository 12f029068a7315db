# A check of proofs, changed tests and narrowed promises

<!-- topic: Knowing that it is right -->

A reader who wrote none of them tried to refute each claim that no design fixes a bug. It also read each change since commit 2a3bf992 to an existing test, checker, simulator excuse or mutant,
and held the manual's changes against the promises of 0.2.0. It follows [an earlier check](changed-tests-checked.md). The verdicts come from reading, except where a test is named.

## Proofs

| Page | Verdict |
|---|---|
| [inner-retry-is-guessed](bugs/inner-retry-is-guessed.md) | It holds for a changed body. **A design exists for the loop:** remember the answers of calls that wrote nothing. |
| [outside-the-assumptions](bugs/outside-the-assumptions.md) | It holds for the proxy, while overload must say `"no"`, and for a handler's start. **A design exists for a paused machine's reads.** |
| [late-write-is-silent](bugs/late-write-is-silent.md) | **It is a cost, and no proof.** `BERTH_HOST_CHECK_STATE=1` sees inside a closure, and a finalizer would be a last check. |
| [forgotten-destroy-runs-on](bugs/forgotten-destroy-runs-on.md) | It holds for a lone datacenter. **A design exists for the other case:** a rejoin waits for all. One absent datacenter would then stop any that has had a power cut, which is promised to serve. |
| [import-loses-a-race](bugs/import-loses-a-race.md) | It holds for the early call, whose test demands what another promise forbids. **The blocked evacuation has neither proof nor test.** |
| [unwitnessed-rollback](bugs/unwitnessed-rollback.md) | It holds if every disk goes back. For two of three, a commit that waited for every running replica would narrow it, at the price of the slowest disk. |
| [named-call-beside-an-old-host](bugs/named-call-beside-an-old-host.md) | It holds while a deploy may fail no call. A new host could mark its slots and refuse IDs beside any other, but that refuses those of 0.2.0 too. |
| [replaced-datacenter-never-stops](bugs/replaced-datacenter-never-stops.md) | No design was found. It rests on what 0.2.0 reads from a greeting, which was not checked again. |
| [proxy-changes-key](bugs/proxy-changes-key.md) | It holds while a path may have a key. To refuse odd keys there does not help: `report` is a plain one. |
| [late-change-is-saved](bugs/late-change-is-saved.md) | It holds. To fail a handler that leaves a goroutine would miss a pool's workers. |
| [late-send-leaves-gap](bugs/late-send-leaves-gap.md) | It holds while a socket outlasts its host. |
| [home-destroyed](bugs/home-destroyed.md) | It holds in a cut. Outside one it follows from the promise that a `local` write waits for no copy. |
| [lone-datacenter-repeats-generations](bugs/lone-datacenter-repeats-generations.md), [founder-goes-back-to-being-alone](bugs/founder-goes-back-to-being-alone.md), [retired-founders-serve-again](bugs/retired-founders-serve-again.md) | They hold while a wall clock may be set, and a restart needs no operator. |

## Tests

| Change | Verdict |
|---|---|
| `TestTheHungHandlersOfManyActorsKeepBoundedMemory` gave way to a test that a filled host ends | **The old test still fails.** It is back with its mark, beside the new one. A filled host that serves one actor never ends. |
| `TestConformance` tells two stories for each core | **A lighter load, also where it had not failed:** 64 at once on 32 cores, in place of 96. The limit now applies only under 32 cores. |
| The simulator's `expectHold` dates a hold from the run's first rollback | **Looser than the product needs,** which is the rollback that caused it. It excuses only `held_for_restore`. It now goes back only to the last time that every shard had rejoined and no disk showed a hold. |
| Its `hasEmptiedActor` and `unreleased` | **A little looser than the product:** any blank actor that has moved counts, while any loss is unreleased. A release must still end every hold. The loss must now be in a home that the actor has had. |
| "the code of a try that has failed begins no more steps" | **Weaker, and the old rule failed harmless tasks.** It now demands one run in both orders, but lets the failed try's function give the result. No host can do better: when that code asks for the step, it looks just like [a queue's innocent job](bugs/queue-aborts-innocent-steps.md), for which the next try may be waiting. So it must run with no word from that try, and a finished step does not run again. |
| `TestOneSlowReaderLeavesRoomForOthersLargeMessages` lost its mark | Its assertion is the same. **An outside test showed the bug again** with a broadcast, which the test lacks. |
| `TestAWholeCopyIsCalledTheNewestThoughItsHolderHasRestarted` lost its mark | As strict, but see the last table. |
| `sent_test.go`, and its likes in TypeScript, are gone | Acceptable. Notes are gone. The tests of long gaps now demand the first reply, where they allowed an error. |
| `TestAPauseForTheCopyHoldsBackAnAlarmThatKeepsWriting` is gone | Acceptable. The home now slows every Save, and a test there has writers that heed no pause. |
| `TestAStreamThatKillsItsHostsLateIsBlamed`, and the simulator's `tried` | Acceptable. They look for a report in place of a trial, and a mutant covers the home's half. |
| `TestAPauseForTheCopyRefusesOnlyNewWrites` | Acceptable. A repeat still reaches its receipt, and joins an unsaved first attempt before it can be refused. |
| `TestABackupLeavesOutAnActorThatLeftBeforeTheRound`; `callOnceReleased`; `callUnheld` | Acceptable. The old tests demanded the bugs, and the second also demands the hold. |
| The three tests that measured wall time | As strict for the fault that each was written for, with the same workloads. They no longer catch slowness of another cause. |
| The setup of the migration's and the upgrade's tests; the slots of `e2e`; `go test -timeout` | Acceptable. No test's demand or own limit has changed. |
| `noHolder`, `requireCopied`, backups of tasks, `TestATaskWaitsForOtherActorsTasks` | Stricter. |
| The other tests that lost their marks, and two mutants that follow moved code | The same assertions, or more. |

## Promises

These had no line in the README's known issues, and now have one. Only the first two have a test.

| What is left | Against |
|---|---|
| [Go's order of steps' failures](bugs/promise-all-replays-another-failure.md) rests on a wait. `TestALaterRunMeetsTheSameFailureFirstThoughItsGoroutineIsSlow` pays both refunds. | Every run of a task goes the same way |
| [Hung handlers](bugs/hung-handlers-keep-memory.md) fill a host that goes on serving one actor | A hung handler costs only its own call |
| [A holder's restart is trusted](bugs/restart-fails-whole-tasks.md), so two losses can run a finished step again. No rule keeps both promises, but this one gives up a right answer to avoid a reported failure. | A finished step never runs again |
| [A chain that meets 0.2.0](bugs/chain-charges-again.md) is remembered for ten minutes | Repeated work finds its calls remembered |
| [Fast `local` writers](bugs/standby-never-catches-up.md) are still refused | No `local` write waits for the copy |
| [Equal slow work](bugs/slow-killer-escapes-quarantine.md) kills four hosts or more | Two hosts |
| [A replay on a full disk](bugs/replay-ignores-memory-budget.md) holds the whole log | The memory budget |
| [A Go goroutine of a failed try](bugs/retry-meets-running-inner-step.md) fails its task | A step is tried five times |

These are costs, and narrow no promise beyond its stated exceptions: each actor's first replicated answer needs a majority, and moves put a close hook off for up to 40 s.
That two datacenters lost together hold actors that never saved has a proof in its page.
