# Auditing tasks, new messages, growth and reused memory
<!-- topic: Knowing that it is right -->

This continues [the record of the audit of promises](audit-promises.md). A model that wrote none of the product added 25 promises, nine scenarios and 40 lines of the plan, as the features landed.
It had four cores, which one cluster under the whole load keeps 80 to 95% busy. So it ran a sample of the plan, and its bounds on time were held under strain.

## The runs

**55 of the plan's 252 lines were run, from 35 of its 101 scenarios.** That took 73 runs on commits from `adf6683f` on, with 2,967,154 requests, 2,082,288 runs of handlers and 2,311 faults, at load averages of 25 to 199 on 32 cores.
57 runs passed. Of the 10 that had the last fix, `2dbca6e6`, 8 passed. There are [each run, with its commit and seed](results/promises-2dbca6e6.txt), and [the verdicts of each line's last run](results/promises-2dbca6e6-verdicts.txt).
No run lost a write untold, forked an actor, or gave one caller another's bytes.

| Failed | In | By |
|---|---|---|
| W10; U5; O4 | `live 4`; `upgradetasks`; `tasks 3` | [Three bugs](#what-it-found) |
| R8, K9 | `minority 0` | **Unexplained.** After 23 of 25 nodes had been paused for 9 s, the links inside each datacenter came back, and those between datacenters did not, for the remaining 80 s. Three clusters and a build shared the four cores. The same seed passed alone. A suspect is the delay proxy of `berth dev`, whose one courier shares a lock with every connection that is being made. |
| H5 | `cargo 0` | [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md) |
| T2; E3 | `copiedlosses 2`; `destroyed 1` with TypeScript | [See below](#what-the-last-check-left). |
| Y12 | That run of `destroyed 1` | 15 of 60 orphans were served 2.0 to 2.8 s after the declaration, where 2 s is promised. The cause is not proven. That seed passed at `2dbca6e6`, E3 included. |
| E3, W3; R8, Y8 | `rebuild`; `cargo 0` | Slow answers, closes with 1012 and refusals as `overloaded`. Each time, the audit had started other clusters on the same cores. |
| E10 | `ghost` | The audit, beside `minority 0`. It dates a pause from its order, and the node still answered 0.8 s after that. |
| E2 | `tasks 3` with TypeScript | [A wrong rule](#what-it-found) |
| O4 | `tasks 0` and `1`, at `1241a2b2` | They ran before output had been built. `tasks 0` with Go was not run again, so the verdicts show O4 as broken. |
| R7 | `tasks 0` with TypeScript, in both of its runs | **Open.** 1 and then 11 probes were refused as `overloaded`, unexecuted, while hosts died and restarted. In the first run that was 1.8 s after a kill, the cores were 94% busy, and the two other hosts stood still for 0.2 s at a time. The scenario allows no refusal, and has not had more cores. |
| C1 | `live 0` with TypeScript | **Open.** 3 of 1,236 probes were not served in time, while hosts died in a cut. The first was answered after 4.6 s, where 4 s is allowed. The cause is not proven. |

## What it found

| Line | Seed | Promise | Bug |
|---|--:|---|---|
| `live 4`, with TypeScript | 1083617644 | W10, which that run called W2 | A new socket got [an ephemeral broadcast from before it was accepted](bugs/ephemeral-from-before-the-connect.md), ahead of its greeting. That was one socket of 325. |
| `upgradetasks` | 1083615120 | U5 | Two actors with unfinished tasks [woke on a host of 0.1.0](bugs/task-reserved-on-an-old-host.md), on reservations that a later leader had inherited. Their tasks stood still until they slept again. |
| `tasks 3`, with TypeScript | 1083617643 | O4 | A task started 0.4 s before its home was destroyed. Its two readers got neither an event nor an end for 150 s, since [only a call had an orphan adopted](bugs/reader-of-an-orphan-waits.md). |

All three were fixed, and each line then passed with the same seed. A seed fixes only the faults, so one pass does not prove a fix.

**The checker missed the third.** It skipped the readers of a task whose start was lost. The bug showed only because that run's last reads came minutes late. Any reader that gets no end now fails O4. The earlier runs that passed kept no record, so they were not judged again.

**That run failed E2 by a wrong rule.** Two reads were sent together. The second was answered by the home, and the first by its successor after the declaration. The rule ordered them by their sending.
Two answers may now name different homes only if one came after the loss of the other's. Another model checked the first replacement, agreed that the old rule was wrong, and found three reads for which the new one was looser.
Each read is now also compared with the first to be answered, as it proposed, and its cases are tests. A second review found a gap with two losses, so each is compared with the first answer from every other home (`acf3958a`). No run had that last rule.

## How the new promises are checked

| Promises | The idea | What it does not try |
|---|---|---|
| E18, reused memory | A request's bytes name the request, and a reply's name its write. Half of the sizes are just under a power of two. Hosts and clients keep what the SDK gave them, and compare it again after 300 ms. The Go bridge erases a request once its call has returned. | A missing sync, since SIGKILL keeps unsynced writes |
| J1 to J8, tasks | Each run of a step returns a fresh token, as a model gives other words. The task logs each result that it is given, and any run of that step afterwards is a violation. Transactions join the actor's tree of writes, so all the old rules hold for them too. | Steps side by side, the limits, tasks that kill their hosts, and tasks of over a minute |
| O1 to O4, output | A task's result lists its tokens, and so says exactly which output must be left once the `retry` events are applied. Readers hang up after 0.3 to 14 s, and go on in any datacenter. | Large events, slow readers, tokens and expiry |
| W10 to W13, T5 | An ephemeral message names the state that its handler saw, which must be that of the ordinary message before it. That one comparison covers overtaking in both directions, unsaved writes and failed handlers. | Slow clients, and the SDKs' own sockets. Messages of 32 MiB are rare, and a run may have none. |
| G1 to G5 | The old rules, in other shapes. A cut parts three voters from the other four datacenters, so a count of the wrong ones would show on both sides. After a change, all but a majority of the new voters are turned off. | More than seven datacenters, and faults of a newcomer while it joins |

Two old rules gained a case, each from a limit in the documents. A socket may close with 1012 when its generation ends, if it is bound or has yet to get a large message. And a host of 0.1.0 may lack the methods for tasks.

**The checks can fail.** Doctored records break E18, J1 to J8, O1 to O4, U5, W9, W10, W12, W13 and T5. Bugs were also put into real builds:

| Bugs in one build | Line | Violations |
|---|---|---|
| A node mixes two requests' bytes, a host erases a body after its handler, and the client reuses a reply's buffer. | `cargo 2` | E18, with over 100 logged for each bug |
| A finished step and a finished transaction run again, and no `retry` is sent. | `tasks 2` | J2 407, J3 281, O3 106 |
| The mutants `ephemeral_shows_an_unsaved_write`, `ephemeral_follows_a_later_post` and `instance_of_a_dead_host_keeps_its_sockets` | `live 0`, in its first form | **None** |
| Ephemeral messages ignore their order and are saved as handled, with the third of those mutants. A schedule makes up for missed runs. | `live 0` | W10 2,723, W11 1, W12 2, but **no T5** |

The first form probably missed the third mutant because other sockets woke the listener's actor. Each listener now has an actor of its own. The first two have not been seen to fail here by themselves, so they rest on the product's own tests.
T5 probably held because no run was a whole second late. The checks that the scenarios make for themselves, of G1, G3, G4 and Y16, have not been seen to fail.

## What the last check left

**Two excuses are narrower.** A call from outside a namespace's list now explains a telling (D8) only if it was sent before the actor first ran and before the declaration ended, and it ended after the loss or in doubt.
The 35 s of the `copied` scenarios now covers only an actor that is told of the loss before it next runs, and counts from that actor's own last write. Each has a test of what it no longer excuses. The probes write every few seconds, so no run has an idle one.

**`TestAudit` also runs with the default standby.** It loses one datacenter, allows no hold, and requires the writes from over 5 s before. Its first form wrongly failed an actor with no hook for lost state, whose connections were gone after the recovery.
The declaration now stands in for that hook, as a release does. So that actor's sockets and alarms are not judged.

| Failure | Cause |
|---|---|
| T2 in `copiedlosses 2` | It recurred with another seed. An alarm was 3.4 s late behind a handler whose inner call waited out its target's 30 s for receipts. So that wait also delays the callers' alarms, for longer than the 25 s after a fault that the check allows. The wait is now rarer, but remains for such a target. The check is unchanged, and the line can fail again. |
| H5 in `rebuild` | The earlier seed passed, and its record is gone. `cargo 0`, which has the same sorts of fault, showed H5 once: one host was paused for 3 s, and the next for 3.4 s while it owed the call. That is [`two-kills-cost-a-quarantine`](bugs/two-kills-cost-a-quarantine.md), which stays open. |
| E3 in `destroyed 1`, with TypeScript | It recurred, for six calls of the destroyed datacenter's own client. Their timers fell due while the replacement caught up, and the cores were so short that local lookups took up to 2.2 s. The bridge's loop took 0.9 and 0.6 s for two turns, and waited for a core in 73% of that. The client answered after 10.9 s, and the bridge passed that on 0.7 s later. |

**Late answers with TypeScript.** [The earlier experiment](bugs/audit-bridge-starves.md) settles the thousands: only the bridge was changed, and they went. It clears the hosts. It cannot wholly clear the client, which shares the bridge's thread and so its priority.
But no run shows the client late unless that thread was held up, and it then waited for a core for longer than it ran.

### The tests in `actor/` that changed since `fd41856e`

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Two tests of late writes moved from `actortest/return_test.go` to `sdkcore/host/late_test.go`. | Yes. A write during the encoding is now saved, which four new tests require. | **It was not.** The check that a late `Local.Get` fails was dropped, and a host with that bug passed the tests of `actor`, `actortest` and `host`. It is back, with a mutant. Late writes, alarms, parts, calls, sends and the log had stayed covered. |
| Fields are tagged `berth:"derived"`, and one `omitempty`. | Yes: such states are now refused without the tag. | Yes. No assertion changed. |
| Three expected failures lost their markers, and one of them moved to `actortest`. | They were fixed. | Stricter |
| The expected failure of `late-write-is-silent` became a test that the change is *not* logged. | No | **No.** It records a limit where it had recorded a bug. The guarantees state that limit, and D12 still promises more. |
