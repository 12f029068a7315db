# Auditing the checks that had never failed, and a second reading
<!-- topic: Knowing that it is right -->

This continues [the audit of failover and large states](audit-failover-and-large-state.md). A model that wrote none of the product made these runs. Each had four cores of a busy machine, unless it says otherwise.

## The runs

**56 lines were run, where the plan has 302,** and 19 of them had no recorded run before. That took 83 runs, with 3,966,777 requests and 2,407 faults.
In Go 53 of 55 passed, and in TypeScript 16 of 28. Here is [each run, with its commit and seed](results/promises-checks-that-can-fail.txt).
The records of some earlier runs were lost, and those are not counted.

**After the last fixes, at `9455d5aa`, 13 of 13 passed,** each on eight cores. At `e3a1017a`, just before those, 10 of 13 passed on four.

No run lost a write untold, forked an actor or gave a wrong answer. But none has the faults of [late-name-confirms-a-write](bugs/late-name-confirms-a-write.md), and none aims at [interrupted-recovery-erases-older-state](bugs/interrupted-recovery-erases-older-state.md), which are open.

These runs broke promises of progress, all on four cores. Most of their seeds were then run on more, to learn whether that was the cause. Those were single runs at later commits, so they are evidence and not proof, and nothing was fixed. [A later profile](typescript-on-four-cores.md) found two bugs.

| Failed | In | By | The same seed |
|---|---|---|---|
| F6, E3; C1, T2 | `failover 1`, TypeScript, twice | [See below.](#why-failover-1-fails-with-typescript) | Passed on 7 and 13 cores |
| R3 | `lazy 2`, `lazysqlawaited 2` and `cargo 1`, TypeScript | After a power cut of all five datacenters, calls were slow or refused for longer than is allowed: 22 s in the second. | The first two passed on 13, and the first also on 4. The third was not run again. |
| E4 | `lazysqlawaited 1`, TypeScript, twice | Two handlers with a few small statements overran their 5 s. A host runs awaited statements one at a time. | Passed on 7 |
| H5, R8 | `repeats 0`, TypeScript | H5 is [a known issue](bugs/two-kills-cost-a-quarantine.md). Four probes were also refused as `overloaded`, up to 12.8 s after the heal. | Passed on 4, with the flat receipts and without |
| R9 | `rules 0`, TypeScript | One probe was refused as `overloaded`. | Passed on 7 |
| C1 | `failovertasks 1`, TypeScript | Two probes were refused as `overloaded`. | Passed on 8 |
| E3 | `destroyed 1`, TypeScript | 58 answers were late. The bridges' event loops lagged by up to 1.4 s, and one request took 11.4 s in the client itself. | Passed on 8 |
| R8, W3 | `lazysql 1`, TypeScript | One probe was refused, and two sockets of the busiest actors closed with 1012, since those had not taken a message for too long. | Passed on 8 |
| C5, R8, Y8 | `sized 2`, Go | Seven datacenters refused probes as `overloaded`, and the audit itself stalled once. | Passed on 13 |
| V4 | `retired 0`, Go | One lookup was refused as `overloaded` by the datacenter that was taking the actors. The linter shared the cores. | Not run again |

## Why `failover 1` fails with TypeScript

**The audit is short of cores.** It runs 15 nodes and 20 processes of Node.js. F6 allows 11 s after a dead datacenter restarts. Every run in TypeScript here had the seed 1285202521, and the limit and the load are unchanged.

| Hosts | Commit | Cores | A local call's median, before any fault | All probes are served by | Verdict |
|---|---|---|---|---|---|
| Go | `133e085a` | 4 | 14 ms | 6.8 s | Pass |
| TypeScript | `8c903873` | 4 | 106 ms | 14.3 s | **F6,** and E3 by 0.9 s that a reply spent in the audit's bridge |
| TypeScript | `0ffd2ef8` | 4 | 209 ms | 9.2 s | **C1, T2,** early in the run, when other tests shared the cores |
| TypeScript | `0ffd2ef8` | 7 | 155 ms | 8.6 s | Pass |
| TypeScript | `0ffd2ef8` | 13 | 8 ms | 6.0 s | Pass |

In the run that failed F6, the restarted datacenter ran its first handler after 6.3 s. So Berth's own waits take about 6 of the 11 s on any count of cores. Three cold processes then have those seconds' calls to work through.
Every probe that failed from 11 s on, 75 in all, was refused as `overloaded` and not executed. A real datacenter whose hosts have no CPU to spare would do the same.

Each row is one run, on a machine that did other work. Three earlier runs of that seed on four cores failed too, at `26588f8b`, but their records were lost.

## Mutants

Each was built into the Go host with a compiler overlay, at `133e085a`. All three show as D9.

| Promise | The mutation | Line | Violations | What it took |
|---|---|---|---|---|
| M1 | `host_evicts_unsaved_writes` | `lazy 1`, with the seed that had missed it | 9 | Two writes of 768 KiB, which overflow the cache, and a handler behind them that reads for 60 ms. So it reads after the first is acknowledged, and before the second is saved. |
| M3 | `loadJournal` drops a committed journal | `bulk 0` | 2 | It passed at first, since no host had died between a commit and its last part. Three are now killed just before or after a write of 10 MiB is answered. |
| M4 | `sql_keeps_the_cache_of_a_failed_handler` | `lazysql 1` | 3,242 | Nothing |

The reading handler first compared a megabyte every millisecond, which was a load of its own. It now reads one value's head.

Mutants for N1 to N3 were tried too, but their records were lost, and they were not run again. **N2 had a hole.** It looked only for a count that went back, which a neighbour that is never served again does not show.
Neighbours' calls are now owed while there is no fault, and all their keys at the end.

## Sockets

A socket of a kind that fails over could close in any datacenter's outage, at any time of its life. The outage must now be of a home that its actor may then have had, and have ended at most 11 s before the close.
That alone would have changed little, since any long cut anywhere excused any socket. A cut or a loss must now name the socket's datacenter, or a home of its actor. Three doctored records show each case.
In the variant `mayhem`, whose faults are not recorded as outages one by one, the old exception remains.

## The list of promises

It lacked fifteen: D15, E19, C7, B14, W14, Y17, U6, F10, F11, V5, V6, M5, M6, I6 and N4. B14 and N4 have new checks, and D15 and F10 are judged by old ones. Later work added H9, M7, M8 and Y18.
The new scenario `upgradenamed` checks H9 and U6, and `lazysqlawaited` checks M7. Those three checks have not been seen to fail, and U6 goes only by whether the old node says that it is ready.
**The other twelve have no scenario,** and rest on the product's own tests.

## Second readings since `26588f8b`

Only the first verdict rests on runs. The others come from reading.

| Change | Verdict |
|---|---|
| A surge of lazy calls (`affa6f65`, `ddd2758a`, `4f4ee80f`) | **Looser, and it hid a bug.** The test waited for journals before the surge, and gave unlimited credit for pages and journals. Even so, 5 of 22 fresh seeds failed, and 6 without the wait. The wait is gone, the credit is at most the count of real answers, and [the bug](bugs/large-writes-outlast-a-surge.md) has an expected failure. A lazy kind must still answer only 300 calls, where another must answer 600. |
| The operator destroys an interrupted import | **Too wide, and narrowed.** It destroyed any imported key's actor that had no state. |
| A hook that lacks a page; a restore left unfinished; a deleted namespace; a retirement's loss | Right. The first also adds a check. |
| Two placements that are no wakes | Right. Each repeats a generation whose wake has been judged. |
| A delta that tells of lost state | As strict. It has no entries, and an older excuse went with it. |
| A backed-up actor with only staged writes | Right, since those were never saved. It first excused an actor with no entries too. |
| A replicated kind's read after its standby's loss | Narrow, but **a real limit:** the read says `replicated` while one datacenter has the state. The reference now says so, and the earlier promise for that state is still checked. |
| Survivors in the benchmark's report (`cf10a599`) | Right. An actor that a settled answer shows to have been made anew in the lost datacenter now counts against the recovery time. A destroyed key whose create from there went unanswered counts in neither figure, as a new key already did. So survivors' figures from before and after it do not compare. |
| The benchmark's setup moves back actors that failed over (`5155c8ea`) | The checker is unchanged, and its premise is now true. But **a failover in setup is now only a note,** even if nothing justified it. It had failed the run, though as P2 and P3, which it does not break. One in the timed part still does. [One with no stall now fails the run again.](settling-the-last-seeds.md) |
| Two bursts of creates (`ce7f4561`) | As strict. They aim at their datacenter's sweep, which has moved. |
| Hostile hosts with 120 shards (`f1cd77fa`, `91008cf1`) | It was tightened, failed, and was put back as it had been. The harder form is kept as a soak, and [its bug](bugs/many-shards-multiply-hosts-work.md) has an expected failure. |
| A huge actor's move | Stricter, since no write had a bound. Its first write, which has taken up to 4.9 s, still has none. |
| The store's ledger, for a leader that is elected late (`e21161e9`) | Stricter. It forgets its history in one case fewer. |
| The mutant `failover_lets_a_former_home_restore` | As strict. It names a new test, and the old one remains. |
| Fleets' sessions; SQL's stack overflow; a release afresh after moves | Stricter |
| The simulator's cache of records; ported mutants; a mutant's seeds that stop once it shows; default quotas; fixtures for calls with IDs; `machines_test.go` | As strict |

## Earlier second readings

These are of changes between `8d7fff77` and `26588f8b`. A verdict that names no run comes from reading alone, and the others' logs were lost.

| Change | Verdict |
|---|---|
| E10 leaves out inspections | Right. The reference defines no start for one, and the API gives it no timeout. X5 still requires a fresh answer. |
| I2 allows an empty start | Right. The actor must still be told first, and I1 fails it if the source had an acknowledged write. |
| T2 and `behindARecovery` | Right, and narrow. It needs a relay of that actor, unanswered until a second before the ring, whose target was then told of a loss. |
| The simulator lets a backup omit an actor that fails over | **Too wide.** Any earlier fault excuses it, for any reason and for good. It cannot hide lost data, since the file says what it lacks, but it could hide an actor that is never backed up again. The simulator's rule [has since been narrowed](settling-the-last-seeds.md), and the audit now requires a whole backup of every datacenter after its last outage (B14). |
| `excuses.go` covers evacuations | **Too wide, and narrowed.** It excused a create that named the datacenter, which must get another home. It now excuses only a move, and the simulator's evacuations and retirements pass. Its other change is stricter. |
| `restored-actor-unusable` | Stricter: such an actor's alarms and sockets were not judged, and now are. The exception needs an operator's command, and is documented. |
| `ledger.skip()` | It skips no test. It clears the log of the first call, so that only the second's refusal counts. |
| Two skips where there is no direct I/O | They hide nothing here, where both tests ran and passed. The first would also skip if the writer wrongly gave up direct I/O, which would cost only speed. |
| `endless_drain_test.go` | As strict. The limit rose to 64 MiB, and 700 jobs pass it while staying under the test's bound of 1,000 rounds. |
| `check_disks_test.go`, `verdicts_test.go`, `reuse_test.go`, `p5_test.go`, the node's `fuzz_test.go` | Stricter. Each keeps its cases, and has more. |
| The cluster's `fuzz_test.go` | As strict as it can be: a retired datacenter has no replicas. |
| `gateway_test.go` | As strict. A call that names an unknown home now reaches an actor that exists, as the changelog says. `namedhome_test.go` has that case, and the refusal of a create. |
| `reach_test.go` | The test moved to `internal/cluster/balance`, with the same six cases. |
| `sweep_test.go` | Only its fixture changed. |
