# Outside tests of the takeover, and of what came with it
<!-- topic: Knowing that it is right -->

Spread standbys, the takeover, idle sessions, fan-out, the gateways' queues, the store's changes, following actors and Python were tried on real processes as each was merged, by a model that wrote none of their code.
The runs are those of [the audit](../audit/promises/README.md). Each had a fresh seed, and was made once.

**On the merged code, `d002fba7`, all 19 runs passed.** No earlier run gave a wrong answer, crashed, or lost a write without telling its actor. One lost `local` writes that were up to 2 s old, where Y3 allows one. Its home was starved, which is [a known issue](bugs/overload-starves-the-copy.md).

## The merged code

Six clusters ran at once, each on five or six cores. They made 837,453 requests, and met 618 faults.

| | Scenarios |
|---|---|
| Upgrades from 0.3.0 | `upgrade 0` (forward, back and forward, with no probe refused), `upgradeincut`, `upgradespread 2`, `tasks 1` with new hosts |
| Losses | `again 0`, `destroyed 2`, `catchup 4`, `blackout`, `failover 3`, `copiedrewind 1`, `past 0`, `shortuncopied` |
| Other faults | `stories` 3 and 7, `live 1`, `lazy 1`, `power`, `following 0`, and `stories 2` with Python |

**112 promises held, and none was broken.** 18 are given up in part, as before. 99 were not checked, since these are 19 of the plan's 361 runs. No run had TypeScript, full disks, backups, tenants or slow nodes.
H5 held only because `hostkills` was not among them.

## While the changes were merged

A cluster had four cores, which it shared with other tests, at a load average of 40 to 330. So a pass shows progress, but a failure of progress shows little: in each such run, even local lookups took up to a second or more.

| The code had | Passed | Failed |
|---|---|---|
| None of it (`4fefbadf`), or only the mended pings | `stories` 0, 1 and 7, `short`, `shortuncopied`, `past 2`, `pastof1`, `pastof4`, `secondof4` twice, `upgradeincut`, `live 1` with new hosts | `failoverhosts` 0 and 1, by [the checker's fault](outside-tests-of-the-redesigns.md#tests-that-were-changed); `past 0`, progress |
| Only the takeover, on its branch | `destroyed` 0 and 4, `again 0`, `takenback 0`, `catchup 1` | |
| Spread standbys, and then fan-out | `upgradespread 0`, `destroyed 2`, `again 0`, `stories 1`, `live 1`, `failover 3`, `failoverpair 1` | `catchup 4`, progress |
| Also the takeover and idle sessions (`8dc3e068`, `71582d40`) | `pauses 0`, `destroyed 3`, `deposed 0`, `again 3`, `stories 5`, `resident 0`, `seeding 0` | `again 0`: **Y3,** four times, and progress |
| Also Python and slots for packets (`df6990db`) | | `upgrade 0`: **U1,** 4 probes refused as `overloaded` on the way back to 0.3.0. With Python, `stories 2` and `hostkills 0`: progress, and [H5](bugs/two-kills-cost-a-quarantine.md) |
| Also streams that go on after a restart, and the store on the budget (to `1fdcfdcb`) | `power 0`, `hostkills 0`, `failover 0`, `resident 0`, `upgradeincut`, `seeding 0`, `takenback 4` | `copiedrewind 1`, progress |
| Also following actors | `following 1`, `retired 0`, `isolated 0` | `following 0`: every actor followed, but 21 calls were refused as `overloaded` |

With the five untimed runs below, that is 56 runs, 2,651,217 requests and 1,258 faults. Three more were stopped before their ends, and count for nothing.

**The short run failed twice by its own fault,** in five tries under the race detector. It blamed a hook for lost state that had run out of its request's time, and so was shown no `StateAsOf`.
And on under two cores its open load grew without end: for minutes one node lost its links as fast as it made them. An untimed run now bounds what is under way. It then passed twice, at load averages of 284 and 331.

## Real losses of power

The audit's power cuts keep unsynced writes. So each node was also given an ext4 file system of its own, which was shut down with no flush, under a load that checked every answer and read whole states back.
On the branch with the store's changes, ten rounds of one or two cuts, on one node and on three, lost none of 126,150 writes. Eight rounds on three nodes of `d002fba7` lost none of 51,027. All were on one machine.

## The scripts of earlier bugs

Of 169 scripts, 165 passed on 0.3.0. On `4fefbadf` 159 of those did, and none showed its bug.

| The other six | |
|---|---|
| Three for nginx | They replaced each port once, and the file now has it twice. With that mended they pass. |
| Two that put 0.1.0 beside this release | It is refused, as the changelog says. One passes if all nodes stop together. |
| `refill-never-ends` | It needs 262,144 commits in ten minutes, and got 253,403. It was not run again, and the scripts were not repeated on the merged code. |

## Arguments that were attacked

These were read with their code, and no hole was found.

| Argument | What was tried against it |
|---|---|
| [The takeover's census](takeover.md) | Creates and moves into the lost home that are decided late; a second heir; a call-off against a decision; a voter that has gone back. A mark that comes before the inheritance, and the lag after an election, became tests. |
| The heir's inventory | A holder that has rejoined, released a copy, or learned the next version first |
| [Idle sessions](idle-sessions.md) | The failover lease for a heartbeat that came after the turn began; an older heartbeat behind a newer |
| [Going on after a restart](restarting-a-stream.md) | A return to a former standby that has released copies since its watermark |

The shards' directed tests of losses had all been left on the path that adopts each orphan by itself. With takeovers on, eight differed. Five count adoptions, one shows a known issue no longer, and two expected a hold where the heir had recovered the actor in time.

## A false alarm

At `712c72ed` the simulator's seed 459386957563168159 broke P2 and P6, by the checker's fault. An older backup was restored and read once, and a newer one then rightly replaced it.
`ops/check` counted from the first read after a loss. To allow any rise after a read would hide a write that counted twice. So the simulator now records each such replacement, which allows one rise, of an actor that has only been read since.

## Tests that were changed

| Change | Verdict |
|---|---|
| The links' tests of classes, without frames that may rightly expire | As strict. A new test has the order that one gave up. |
| The benchmark's sweep repeats reads | **Looser on progress, and mended:** a read that was late fails the run again. |
| The shards' tests of losses ran with no takeover | **Looser, and mended:** takeovers are now their default. |
| The floods of `slowing_test.go` meet a narrow link, in place of a small window | Their loads and bounds are the same, and they still require that writers are slowed. The link's 650 KB a second is twice what a comment gave for the window, which was not measured again. |
| A test of the sender has larger Saves | As strict. They are again too large for its queue, which its mutant needs. |
| A gateway's queue may stand at exactly the capacity | That behaviour was taken back, and a new test requires the opposite. The overloads keep their bounds. |
| The console shows an uncalled actor's heir | Stricter on its write. No test now sees the badge "no home". |
| Shares of hosts, paced alarms, shared broadcasts, residency, and two stories for Python | As strict |
