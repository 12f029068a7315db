# One audit in place of two
<!-- topic: Knowing that it is right -->

Berth had two audits of real processes, written apart so that they would not share blind spots. Each had its own cluster, actor, load and checker, and each redesign had to be taught to both.
The second, [the audit of promises](../audit/promises/README.md), has all the scenarios of the standby, failover, tasks and upgrades. The first had 76 rules, the only run in `make test`, and 8,100 lines with its tests.

| Option | Why not, or why |
|---|---|
| Keep both | Spread standbys and the takeover would each be written into two checkers. |
| Delete the first | Much of it had no counterpart: all that is marked as new below. |
| Apply those rules to every scenario | They need more in the hosts' logs, from each SDK and from the last release's host. The 300 runs of the plan could not be repeated to find false alarms. |
| **Give them a load of their own** | Chosen. The scenarios `stories`, `short` and `shortuncopied` have it, under most kinds of fault. As before, only the Go host is held to them. |

## Where each rule is

**New** marks what was moved here. The names in capitals are items of [the list of promises](../audit/promises/PROMISES.md).

| Rule of the first audit | Now |
|---|---|
| `one-actor`, `gone-only-if-destroyed`, `destroy-is-final`, `created-only-if-asked` | K1, K5, K8; A1; X7, X8; K6 |
| `one-creator` | **New:** K10 |
| `home-follows-moves`, `moves-at-most-once` | A3, E2. **New:** the home that a create's or a move's own answer names (K7, A3) |
| `pin-holds` | E9. **New:** also for a run that nobody heard of |
| `one-copy-per-generation`, `generations-rise`, `only-current-runs` | X4; X4, X5; X3, X6 |
| `reply-is-true` | K5, E6. **New:** an answer's generation, host and home are its run's (X4) |
| `no-lost-edits`, `saves-are-atomic` | D1, D2, D4, K4, X2; D9 |
| `at-most-once` | E5, E6, E11. **New:** a "maybe" names the actor that has the write (E5) |
| `reschedules-at-most-once` | **New:** E8 |
| `no-means-no` | E2, D9. **New:** for a refused connect, and a failed alarm |
| `proper-error`, `answered-in-10s` | E1, E4; E3 |
| `serves-its-own`, `others-go-on`, `minority-changes-nothing`, `heals` | C1, C2, R1, R7, R10; C5; C4; R8, C6. **New:** a write in the second half of a cut, on a machine of any speed |
| `lookups-catch-up`, `listed-once` | K9 |
| `refuses-to-lose-the-living`, `declare-lost-succeeds` | L1. **New:** beside a survivor that waits to rejoin (`past 2`) |
| `messages-once-in-order`, `posts-once-in-order`, `sent-only-if-saved` | W1, W2, D10. **New:** the greeting comes first (W2), and the actor's own close last (W16) |
| `attachment-is-kept`, `connections-are-kept` | **New:** W15 |
| `proper-close`, `socket-stays-open`, `socket-goes-on-or-closes` | W4; W3; W1. **New:** a close's reason |
| `destroy-closes-sockets`, `nothing-saved-after-1011` | **New:** W4 |
| `last-messages-arrive` | **New:** W17 |
| `close-hook-runs` | W5 |
| `alarm-rings`, `moved-alarm-rings` | T1. **New:** the moves just before a loss (`past 2`) |
| `alarm-is-prompt`, `alarm-not-early`, `alarm-writes-once`, `alarms-earliest-first` | T2; T2; T3; T4 |
| `alarm-was-set`, `alarms-are-kept`, `alarm-backs-off` | T3. **New:** T6, T7 |
| `parts-of-one-run-in-order`, `stream-not-retried` | W6 |
| `parts-lost-is-true`, `stream-is-cancelled` | **New:** W6, W14 |
| `parts-follow-saves`, `calls-follow-saves`, `inner-write-stays` | **New:** H10 |
| `inner-call-once`, `inner-reply-is-true`, `cycle-fails` | H1; H6; H1 (`failures`). **New:** a second run that sends another body is refused, and no other (H1, E7) |
| `wake-hook-first`, `destroy-hook-runs` | H2 |
| `serves-within-10s`, `operator-can-vouch` | R2, R3, R4; R5. **New:** with one, four and five nodes |
| `waits-for-a-voucher`, `refuses-at-once`, `status-says-why` | D3, R5 |
| `state-lost-only-if-lost`, `loss-is-reported`, `no-false-loss-report` | D8; D7; **new:** D8 |
| `older-state-is-kept`, `told-once-witnessed`, `held-until-released` | D6; D4; B6, B7 |
| `told-time-is-true` | D5. **New:** the time is not far too early (`past`) |
| `starts-before-deadline` | E10 |
| `keys-are-the-subjects-own`, `reused-key-is-refused` | S4 (`tenants`); E7 |
| `load-was-made` | The short run fails if one of nine counts is zero. |

A doctored record must fail each new rule of the checker. The new scenarios' own assertions have no such test.

## What is looser, or gone

- **The first audit's tighter bounds on time hold only in the scenarios that took over its load and its disks:** 1 s for a refusal, 10 s for a recovery, 10.25 s for an answer, 2 s for an alarm, and 30 s for a message's echo, or 3 s from a local actor. The last two hold in a cut as well.
  The other scenarios keep their 3, 11, 11.5, 3 and 45 s. An alarm may be 1 ms early, which is the error of comparing two clocks.
- **An inner call proves its caller's earlier saves only while there is no fault,** since its body no longer names the run that sent it.
- **A process's fault in any datacenter suspends the bounds of 2 and 3 s.** The first audit looked only at the actor's home.
- The short run no longer has cycles of calls, or a kind with no hook for lost state. `failures`, `destroyed` and `takenback` have them.
- An orphan that is called from a datacenter without its kind is left to `internal/shard/declare_test.go`.
- `make soak` played the 36 scenarios of old disks. `run-all` has their kinds of fault, and is run by itself.

## The first audit still runs

It could also record on separate machines, which the other cannot. It uses only the public interfaces, so it checks any later cluster that takes its hosts. Its own list of promises, and `FAR.md`, are there too:

```sh
git worktree add ../first-audit 4fefbadf && cd ../first-audit
go run ./audit -berth /path/to/berth -scenarios .
```

## Seeds that once lost data

A redesign sends a seed of `TestSeedsThatOnceFailed` another way, so those that lost data were to become directed scenarios. Each was traced to its fix, and had been given one then. No mutant relies on that test.

| What the seed found | Its directed test |
|---|---|
| A datacenter was retired with a copy | `TestARetirementWaitsUntilKeptCopiesAreElsewhere` |
| A cut-off home restored an actor that had failed over | `TestAHomeWithNoLeaseRestoresNothing` |
| The first page of a recovery erased the state | `TestARecoveryWhoseHolderIsLostLeavesTheOlderState` |
| Half of a state passed for none | `TestAnActorWithHalfAStateNeverPassesForOneThatSavedNothing` |
| A failover did not ask a holder | `TestANameThatIsTakenBackStillCountsForAnActorThatHasFailedOver` |
| A second failover hid a loss | `TestASecondFailoverDoesNotHideTheFirstHomesLoss` |
| A backup left out an actor, or backups took each other's places | `TestABackupWaitsForAFailoverLeaseThatIsOnItsWay`, `TestBackupsSideBySideKeepTheirPlaces` |
| A wrong clock had a backup replace newer state | `TestAnOverwriteStandsThoughTheClocksWentBack`, `TestTheNodesClocksOrderNoBackup` |
| A move's copy was lost unreported | `TestAMoveThatLostItsCopyIsALoss` |
| An only replica erased itself | `TestReplicaNeverDivergesFromItsOwnLog` |
| A voter that had missed seconds vouched for two old disks | `TestVoterThatMissedSecondsDoesNotVouchForTwo` |
| A move that was given up was committed | `TestAMoveThatWasNeverCommittedIsNotMade` |
| A destroyed actor was given out | `TestALoneDatacenterWaitsOutItsLastLeadersLease` |

The tests were matched by their bugs' pages, commits and names. The bugs were not put back to see each fail.
