# A check of proofs, changed tests and limits

<!-- topic: Knowing that it is right -->

A reader who wrote none of them read each change since commit b6934c96 to an existing test or checker, tried to refute each new proof, and held each known issue that had been removed against the promises of 0.2.0.
It follows [an earlier check](proofs-and-tests-checked.md). The verdicts come from reading, except where a test is named.

## Tests

| Change | Verdict |
|---|---|
| The audit releases emptied actors at its end | **Looser than the product needs.** The hold is promised, but the audit also released a loss that its scenario had released already, which hid a release that missed actors. It no longer does (`TestNoLossIsReleasedTwice`). It shows that a held actor had nothing left, and not that it never saved. One run of `losses` needed both releases, and passed. |
| The audit's R8 was reworded | **That list forbids it.** R8 has its words back, and a note says what is not checked. With the standby on, the hold that it excused is a bug: see the last table. |
| The simulator's `mayLackReplicatedWrite` | **It excused an omission for any reason.** The file must now say that it waits for a holder. It is still wider than the product: any rejoin of that datacenter during the backup counts, since the simulator does not see a brief wait. Five of its six uses in 1,099 seeds needed that. |
| `TestALargeWriteIsRefusedIfItsSaveCouldNotHaveItsTurnInTime` is gone | Acceptable. It modelled a home that slows Saves with no pause, and the fix is in the home. Its replacement models the host, so only one run on real processes has had both. |
| `TestAnAnsweredCallDoesNotRunAgainAfterALossThatNobodySaw` lost its mark | It now hands the host its fence, and `TestNoAttemptFromBeforeARejoinRuns` shows that a home sends one. What is left has a line and a test. |
| `TestSlowUploadsOfFramesAreNotTakenForOverload` is gone | Acceptable. It had no connection, where the fix is, and two tests cover the halves. A link that delivers 32 KiB at a time is still not deducted. |
| `standby/cleared_value_test.go` is gone | The test moved, word for word, and passes. |
| `TestANodeThatDoesNotHearAHostIsAProblem` | Stricter in what the status says. It now hands the report its missed host, and **no test covers the node's line that does so.** |
| `TestARecoveryDoesNotWaitForAnEvacuatedDatacenter` | Stricter: 10 s for a minute, and it checks the state. The mark went to the case that is left. |
| `TestALongStreamDoesNotStayOnTrial`, and its twin | Acceptable. The trial must still end at 10 s. To demand that it pass was to demand the bug. |
| "its actor is destroyed", in both hosts' tests of receipts | Acceptable. It has the tombstone that a gateway sends, and the old input is a case that must keep the receipt. |
| The stand-in gateway passes a fence after a rejoin; the order of faults in `TestAWatermarkThatRoseAfterAFailoverDoesNotProveThatNothingWasSaved`; tldraw's share of the machine | Acceptable. No demand has changed. |
| `TestNoHandlerStartsAfterAFreezeThatOutlastsItsLease` lost its mark | As strict. Its new expected failure freezes inside the handler, so no host could pass it: it only pictures the proof. |
| The tests of rosters, pongs, slow commits, slow greetings, SQL on a full disk, varying encoders and reads behind a fence lost their marks | The same assertions, or more. All but the greeting have a new expected failure for what is left. |
| The tests that a filled host ends though it serves an actor are gone | They went with their rule, which was undone. The known issue is back as it was. |
| `namedAlready`, `expectHold`, `hasEmptiedActor`, the count of runs that end early, and no destroy of interrupted imports | Stricter. |

## Proofs

| Page | Verdict |
|---|---|
| [inner-retry-is-guessed](bugs/inner-retry-is-guessed.md), the loop | It holds for a run that fails by itself. **A design exists for a run whose host dies,** and the page now has it. |
| [promise-all-replays-another-failure](bugs/promise-all-replays-another-failure.md) | It holds, by its second argument: nothing shows when a goroutine has finished acting on a failure. The first alone would not do, since a host could know that nothing was deployed. |
| [slow-killer-escapes-quarantine](bugs/slow-killer-escapes-quarantine.md) | It holds for the second host, while a death may cost only one harmless actor. **It does not show that four are needed:** to spread the suspects over the hosts that there are would tell some apart. |
| [stream-kills-hosts-late](bugs/stream-kills-hosts-late.md) | It holds. Any count of hosts is a trade, and the known issues name both sides. |
| [forgotten-destroy-runs-on](bugs/forgotten-destroy-runs-on.md), a majority; [unwitnessed-rollback](bugs/unwitnessed-rollback.md), a silent host; [restart-fails-whole-tasks](bugs/restart-fails-whole-tasks.md) | They hold. The last could be narrowed where there is a third datacenter. |
| [superseded-handler-starts](bugs/superseded-handler-starts.md); [thawed-leader-passes-for-leader](bugs/thawed-leader-passes-for-leader.md), commits of 5 s | They hold. The second leaves commits of 3 to 5 s without a proof. |
| [interrupted-restore-is-shut-out](bugs/interrupted-restore-is-shut-out.md), [recovery-waits-for-everyone](bugs/recovery-waits-for-everyone.md) | They give costs, and are no proofs. Both bugs are still listed. |

## Limits

These had lost their line in the README's known issues, or had none. Each test fails as it is marked to, and its story was seen to pass with the trigger left out.

| What is left | Against | Test |
|---|---|---|
| [A call that changed nothing is forgotten when room is short](bugs/old-clients-reads-stop-writes.md) | A repeat gets the first reply | `TestARepeatOfACallThatChangedNothingWritesNothingThoughRoomIsShort` |
| [Two rollbacks in turn hold an actor that never saved](bugs/lag-hides-orphans.md) | A home takes its state back by itself | `TestAnActorThatSavedNothingStartsEmptyThoughTwoDatacentersGoBackInTurn` |
| [A chosen home costs a second round trip](bugs/first-call-picks-a-cut-home.md) | A claim takes one | `TestACreateWhoseHomeIsChosenTakesOneRoundTrip` |
| [A dropped option outlasts hosts that end together](bugs/dropped-option-stays-replicated.md) | A cut-off datacenter serves its own | `TestAKindIsNotReplicatedIfTheHostsThatDroppedTheOptionEndAtOnce` |
| [A goroutine that is not known for its try's](bugs/retry-meets-running-inner-step.md) | A step is tried five times | `TestAnInnerStepRunsOnceThoughItsGoroutinesHaveLabelsOfTheirOwn` |
| [A clock that stays ahead](bugs/fast-clock-delays-alarms.md) | No promise of 0.2.0, which allowed 7 s. But the bug was only narrowed. | `TestAnAlarmIsOnTimeWheneverItFallsDueOnANodeWhoseClockIsAhead` |
| [Two nodes that miss a kind's hosts](bugs/dead-host-link-passes-for-well.md) | Calls go round a dead link | None |
| [Links on a starved machine](bugs/redials-starve-handshakes.md). A slow greeting is fixed, but the runs that showed the bug were not repeated. | A node needs nothing but to run again | None |

The lines of the quarantine and of imported alarms now also say that a harmless actor's wait grows, that a neighbour can be put off, and that an import is refused beside an old host.
That of SQL on a full disk now names the rate, and that of a paused machine its alarms and steps.
The line of [a flood of creates](bugs/flood-of-creates-caused-a-failover.md) says what is left, and has no test.
