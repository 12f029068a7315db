# Faults alone locked a harmless actor out for hours

**How it showed.** Two hosts were killed from outside, the second while it repeated a harmless call. The actor's calls, or its alarms, then waited for an hour.
Three pauses or cuts of a host, which came back each time, cost four hours, with the error `quarantined`, which was not retryable. Seeds 92000636 and 19792301301927 failed so.
The simulator hid the first case in one seed of 1,200, with an operator who rescheduled the actor.

**Cause.** A death during a trial cannot be told from poison, and `shard/home/quarantine.go` took it for proof. A host's return could shorten only a first quarantine.

**Fix.** One rule replaces the table of evidence. A suspect's record lists the hosts that were lost in its trials, and a quarantine lasts 18 s, times four for each host after the first, up to a day.

- A host that comes back is taken off the list. The quarantine that it caused ends at once, and a later one becomes a step shorter. Only an alarm that was on trial still waits for 18 s, or one that freezes its host would do so without a break.
- The list is emptied when the method that was blamed passes a trial. Another method's trial does not empty it, since the harmless calls of a busy actor would then keep its poison's quarantines at 18 s for ever.
- Calls always fail as `unavailable`. The code `quarantined` and `client.ErrQuarantined` are gone.
- A destroy skipped its hook during any long quarantine. The hook now gets a trial of its own, and is skipped only if that loses its host.

**Tests.** `TestTwoKilledHostsCostAnActorNoMoreThanAMinute`, `TestPausesOfAHostFailNoCallAsNotRetryable` and `TestAnAlarmRingsThoughTwoHostsWereKilled` in `internal/shard`,
`TestAnActorOutlivesTwoHostsThatAreKilledFromOutside` and `TestCutsInsideADatacenterCostOnlyRetryableErrorsAndSeconds` in `test/sim`, and `TestAnActorWhoseHostsAreKilledFromOutsideIsNotLockedOut` on a cluster.
The two seeds are in `TestSeedsThatOnceFailed`.

The simulator's operator is gone. The simulator now knows the rule instead (`test/sim/quarantine.go`), since a refusal of 18 s is what the guarantees promise after two deaths.
It allows a refusal only for that key, only if a host that held its trial is really dead, and, once the faults have ended, only for the time that the rule gives for the hosts that are really dead.
A refusal that is not retryable, or a host that is blamed without a trial, fails the seed.

**Tests that demanded the old rule,** and what replaced them:

| Test | Now |
|---|---|
| `TestACallThatKilledTwoHostsStaysGivenUp` | `TestACallThatGoesOnKillingHostsWaitsLongerEachTime`: the same events, and each of three steps to within 2 s, across elections |
| `TestAnAlarmThatKilledTwoHostsStaysGivenUp` | `TestAnAlarmThatGoesOnKillingHostsWaitsLongerEachTime`, likewise |
| `TestAnAlarmThatKillsHostsIsPutOffAndKept` | `TestAnAlarmThatFreezesHostsIsPutOffAndKept`: 18 s in place of 40, and its calls are served at once |
| `TestATrialThatOnlyWaitsForItsSaveIsWeakEvidence` | `TestAFirstQuarantineIsShortWhateverItsTrialHadDone`: the same three cases, each 18 s |
| `TestOnlyTheActorOnTrialIsQuarantined`, `TestATrialWhoseEndWasLostIsNotBlamedForALaterDeath` | Their hosts die for good, since one that comes back now proves nothing. The second quarantine's code is `unavailable`. |
| `TestPoison` | The repeated call must be refused as quarantined and retryable, and no longer for an hour. Still only two hosts may die. |

The replacements were [checked independently](../tests-that-failed-by-chance.md#independent-check).

**Found by attacking the fix.**

- A host that was taken for dead, and whose next word was that it was leaving, still counted as killed, since only a new session cleared it. Any heartbeat now does (`TestAHostThatComesBackOnlyToLeaveDoesNotCountAsKilled`).
- If a host died during a call while the actor's alarm was put off for long, the record's life was cut to ten minutes. The alarm then rang early, and its count began again. The life is now never shortened (`TestAHostThatDiesDuringACallDoesNotShortenTheWaitOfAnAlarm`).
- The guarantees understated what poison can cost. Its quarantines do not grow if harmless calls of the same method pass trials in between, or if it only freezes its host for a while. Both follow from the rule, and are now stated.

**Cost.** Real poison that is sent again, or is an alarm, kills one more host at each step: seven in its first two hours, where it killed three. An alarm that freezes its host for over 3 s and then lets it go on does so every 18 s, where it was given up after the third time.
A harmless actor that loses two hosts for good is still refused for 18 s. The record `Suspect` has changed.
