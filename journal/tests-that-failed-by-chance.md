# Tests that failed by chance
<!-- topic: Knowing that it is right -->

The simulator is deterministic, but any change to Berth draws every seed anew. Before these mends such a change had about an even chance of failing `make test` with no new bug.
Each entry says what was wrong with the test, and why its replacement is as strict. Seeds are those of 5f53012a.

## Faults of the checkers

| Test and seed | What was wrong | The replacement | Why it is as strict |
|---|---|---|---|
| The store's `TestOldDisksAreNeverServedAsCurrent/seed=1797` | A leader froze just after its election, thawed after a takeover, and reported `Elected` from old acknowledgements. The ledger took its lines for current. | A term of an older epoch that is not suspect counts as disowned (`store/ledger_test.go: onElected`). | Any commit by such a term fails the test as "two histories". |
| `TestRestores` 17592506044438, "not held" | A home recorded the size of a sleeping actor, which rewrites its placement. The checker took that for a wake. | `test/sim/backups.go: wakes` | It leaves out only a placement that repeats the generation and the session on the disk, when that session has ended. No host can run that. |
| Agents with restores, "torn backup" and "restored in the wrong place" | The checks of backups knew only counters. | Agents' keys are known to `inspectRestoration`, and an agent's backup is not compared with a counter's echo. | No test had both before. The checks of counters are the same. |
| `TestSurges` 2251800173685269, "no progress" | The model of a slow node went on charging its price after the surge, for as long as it had a backlog. It charged that even for frames that were too old to be handled, so a backlog of 14 s took over 25 s to drain. | After the surge a frame waits for the backlog, and adds nothing to it (`test/sim/surge.go: serve`). | Throughput and recovery are judged while the node is still slow, as before. |
| `TestSurges` 2251800153685299 and 2251800163685281, P5 | The same: the final sweep met a node that was still slow, though the checker had been told that the surge was over. | The same. Both seeds pass, and nothing is excused. | |
| `TestSockets` 1000100051, "needless close" | About 90 sockets had one actor post more than 64 MiB at once, in the part of a run in which no socket may close. The guarantees say that sockets close beyond that. | In that part an actor's large posts stop at 63 MiB (`test/sim/deeds.go: promisedBurst`). | Every burst that Berth promises to carry is still made. |

## Branches that few seeds reach

Each note was counted over three ranges of every test's seeds. These are all that fewer than ten of a test's seeds reached, on average:

| Note | Seeds of its test | Directed seeds, of 30 |
|---|---|---|
| an operator vouched for a datacenter's disks | 2.7 of 120 | 11 |
| a missing disk returned with more | 3 of 120 | 30 |
| withdrew an earlier leader's reservation | 5 of 100 | 26 |
| an alarm ran again because its save was lost | 5.3 of 200 | 18 |
| settled a change that it may have proposed | 6.7 of 600 | 23 |
| resumed a session | 7.3 of 600 | 24 |
| trimmed an outbox | 9 of 300 | 28 |
| a survey outgrew a page | 9.3 of 600 | 30 |

`TestRareBranches` now requires those, and "learned of a late loss", which nothing required. It bends a seed's plan towards the branch, judges the run like any other, and tries up to 60 seeds.

Every other note is still required of the same test, which runs the same seeds. If those miss one, the test now goes on with up to five times as many again before it fails (`test/sim/sim_test.go: cover`).
The further seeds are judged too, so this cannot hide a failure. The same goes for a mutant that the usual seeds miss: it must still be caught, with the same words.
What is no longer shown is that the very first range catches each mutant, which was a matter of luck for the rare ones.

## Tests that a busy machine failed

| Test | What was wrong | The replacement | Why it is as strict |
|---|---|---|---|
| `TestOneDiskThatFillsDropsOutAndComesBackAfterDeletes` | It had 90 s to write 700 MiB, which is a floor of 7.8 MiB/s under the race detector. | It has 90 s for each 16 MiB, and then 90 s for the disk to be reported full. | It writes as much, no write may be refused, and a stall still fails it. |
| `TestGuides` | One retryable refusal failed it. | A `berth actor` or `curl` command is repeated if it certainly did nothing, and its code is `unavailable`, `overloaded`, `timeout` or `no_majority`. | Each command must still print what the page shows. `no_host`, any other error, and any "maybe" still fail at once. |

## Found since

| Test and seed | What was wrong | The replacement | Why it is as strict |
|---|---|---|---|
| `TestSeeds` 1333, "held for a restore, with no hold in force" | An empty datacenter took a lost one's seat, and rightly held its actors. The checker dated the hold from when a disk showed it, a moment after the first refusal. | The hold is dated from when the seat is filled, as it is from a wipe (`test/sim/loss.go: refill`). | A call may still be held only between the loss of everything and the release. |
| `TestRestores` 19791209300139 and 19792209300135, "no progress" | The operator walked away from a restore that had erased older state, and at the end repeated only its last three files. The guarantees hold such an actor until the restore is run again. | The operator first repeats each file that has such an actor (`test/sim/operator.go: hasHalfReplacedActor`). | Those restores must finish, and every actor must then serve, as before. |
| `TestMixedFeatures` 18173831990496973, "restored over newer state" | A newer backup rightly replaced an agent's restored state, which it had not changed. The checker assumed that a hook for lost state always writes, as a counter's does. | `test/sim/backups.go: unchangedAgent` | The agent's count must still be the one that its hook found, and each of its writes raises that. |
| `TestMixedFeatures` 107243069933375557, "in a surge, 122 calls were answered" | The node was busy with Saves, many of them alarms', and the floor counts only calls. | A surge has no alarms. | No test had both before. But this proved to be [a bug of Berth](bugs/alarms-deepen-overload.md). |

## Independent check

Somebody who wrote none of these changes read each of them. Only the rows that say so rest on a run as well.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `await` waits for quarantines | For a second quarantine, yes: it rightly lasts 72 s. | **It was not.** Any quarantine of any key, even one long over, gave every wait 19 s more after each fault, the drills' 10 s too. Now a first quarantine earns no time, as before, and a longer one only what it has beyond the first. |
| P5 excuses `quarantined` | Yes. The guarantees allow that refusal. | Yes, but for that. It needs a refusal of that very operation, and a dead host that held a trial of its key. While faults go on, the length is not judged, and the list of hosts is taken from the home's record. The tests in `shard/quarantine_test.go` check both. |
| The two directed tests of a harmless actor | | They allowed five minutes. They now allow 5 s after cuts, and 25 s after two kills. |
| A surge's cost after its end | Yes. In a replay of 2251800173685269 the host's repeats backed off to one in 3.2 s, and the backlog fell steadily from 14 s to 2 s. So no storm of repeats is hidden. | For a surge alone, yes. After a surge amid faults, recovery is now judged on a fast node only. |
| A surge has no alarms | Only in part: its floor should count alarms too. | **No. It hid [a bug](bugs/alarms-deepen-overload.md),** which has since been fixed. Surges have alarms again. |
| `promisedBurst` | Yes. The guarantees already had the limit of 64 MiB. | Yes. It applies only in the last, calm part. |
| `unchangedAgent`, and agents left out of `inspectBackedUp` | No old test had agents with restores. | Counters are checked as before. Every write of an agent raises its count, so a restore over one is caught. Nothing checks that an agent's backup is whole or fresh. |
| `wakes`, `refill`, and the store's ledger | Yes. | Yes. A disowned term's proposals are marked late, and the commit of one is fatal. |
| `dismissOperator` repeats a restore | Yes. The guarantees hold such an actor until a restore has finished. | Yes. It had been added twice, and now runs once. |
| `cover` and `TestRareBranches` | Yes. | Every old seed is still run and judged, and every note that was required still is. A note may now become six times rarer unnoticed. |
| `neverReached` | | It gained only new notes and one new wording, and lost one. The simulator does not test those branches. |
| `TestOneDiskThatFills…` and `TestGuides` | Yes. | Yes, apart from the demand for speed and the certain refusals that are named above. |
| The tests of quarantine in `shard`, and `TestPoison` | Yes. They demanded the old rule. | Yes. `TestPoison` no longer reads the length, which `shard` checks to within 2 s. |

## Mutants that other fixes had come to hide

Two tests were made stricter, since their mutants survived. `TestSilencePinsTheRetry` also sends a late error, since the gateway now names the actor in a reply by itself.
`TestAHoldOutlastsTheDatacenterThatDecidedIt` drops surveys, since a shard now reads its peers' change logs while a feed is silent.

## A token that expired during a stall

"a move in doubt over HTTP, when the next token has another subject" failed once on an overloaded machine, in a run that took 3 s. Its tokens last 0.4 s. One that has expired by the time the client reads it shows that the client's clock is wrong, so the client keeps it for a minute.
The repeat then went out under the same subject, which is safe, and not what the test had arranged. That is from reading, since the stall was not caught. The test now moves the wall clock itself, and demands the same.

Go's `TestARequestInDoubtIsNotRepeatedUnderAnotherSubjectsKeys` failed the same day in the same way, after exactly that minute. Its tokens end with the present second, so one made in its last instant had expired when it was read. They are now made only in a second's first quarter.

## Two tests that later features had outrun

The first whole run of `make test` with the standby copy failed twice, and both tests were wrong.

- `TestTheAPIIsAsDocumented` turned the standby off the moment that it healed a cut. Berth refuses that until every datacenter answers, and the links take a moment to come back. The test now repeats the command for that refusal alone.
- `TestAReplicatedCallNeedsItsNamespacesStandby` read the last column of `berth namespace list`, after which residency had added another. It now checks both.

The stages took 7, 54, 289 and 1,106 s before the mutants, on 32 cores that other tests shared. The end-to-end tests are limited by their slots for clusters, and left more than half of the CPU idle when sampled: that is where to look for time.

## A test that stopped its own clock

`TestASlowClientGetsItsLastMessagesAndItsClose` once hung for 20 minutes. Its stacks showed two of its pings in one `net.Pipe`: the node's pong had lost its turn to a message, so the first was still unread.
The second waited for the pipe's mutex, and `synctest` does not move the clock while any goroutine waits for a mutex. Berth did nothing wrong.
The writes now take turns by a channel, at the same times as before. Asked for 3,000 runs, the old test hung, and the new one passed them all.

## A second reading of seven changed tests

A model that wrote none of these changes asked of each whether the old test was wrong, and whether the new one is as strict.

| Change | What was wrong | Verdict |
|---|---|---|
| `e44d6b88`: `dismissAgents` | A repeat that began in the last 10 s of the limit did not get a call's time. | Every quest keeps its 39 s. Only repeats get up to 10.5 s more, and their client ends them after 10 s in any case, so no hang is hidden. Read, and not run. |
| `e44d6b88`: `survival.test.js` | "Up to date" allows a lag, so the test could destroy strokes that had no copy yet. | The assertions are the same. Its 750 ms assume that the leader's figure is at most 250 ms old, so a stalled leader could still fail it by chance, but not make it pass. Read, and not run. |
| `ee8fe3e3`: the slow client | It could stop its own clock, as above. | The pauses, the frames and the assertions are the same. |
| `2ab5adde`: the mutant `store_founds_with_one_founder` | It expected the words of a check that the test no longer reaches with that mutant. | The mutation and the test are the same. Both cases fail because the shard is founded again and repeats a term. The words depend on the seed's course, and may change again. |
| `ec1ee6c2`: the checker's conditions | A datacenter that was yet to be added counted as down. | Stricter: it takes excuses away, and adds none. |
| `1f929195`: the pipe's window, and the plan's requests | Two ported tests had each stopped checking something. | Stricter. The TypeScript one was read, and not run. |
| `b211b87d`: `experiments/quorums` | It gave the consensus no voters. | Only its setup changes. All five vote, and the expected latencies are the same. |

## A task's extra retry on a starved machine

`TestConformance/tasks/go` failed once with a retry event too many. Its log was not kept, so the failure was made again: six copies of the story in each language, amid the whole suite,
on four cores that a compiler shared, with Go hosts that printed each lease and each stall of their own. Two Go copies failed in that way, and no TypeScript one. Four copies with no compiler beside them had all passed.

| Go copy | Its second host served after | The last leases | The step was aborted, after the lease's end | Term | Result |
|---|---|---|---|---|---|
| b | 17.5 s | 0.12 s, answered after 2.2 s; then 0 s | 3.22 s | 4, then 7 | An extra retry |
| c | 11.8 s | Four of 0 s | 3.45 s | 6 | Passed: the host had no lease again before the kill |
| d | 17.7 s | Three of 0 s | 3.60 s | 4, then 8 | An extra retry |
| The other three | 11 to 15 s | Lapsed for up to 2.8 s | Never | | Passed |

**Cause.** The starved shard could not commit, so its leader could grant no lease. A host interrupts its tasks 3.15 s after its lease has ended (`sdkcore/host/tasklife.go: leaseGone`), since they may be running elsewhere.
When leases came back the step ran again on the same host, with one retry event, and the kill then caused another. Both events are right, and the story allows only one.
The Go story is the exposed one because its step stays open while Node.js starts amid every other story's hosts. The TypeScript story's second host served within about a second.

**A wrong guess** was that one lapsed lease is enough. A host that was frozen for 2.5 s once the second host served passed in both languages. One frozen for 4 s before that failed as above, in Go.

Neither Berth nor the test was changed, so it will fail again where a shard cannot commit for over 4 s. That the first failure had this cause is inferred from its symptoms.
In both of those runs `task-ends/go` and `wait/go` failed too, in the first on a shard's timeout and a handler's, and `streams/go` failed in one. With only six stories on the same cores, `tasks` and `task-ends` passed.
