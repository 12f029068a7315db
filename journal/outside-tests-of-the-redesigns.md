# Outside tests of the redesigns
<!-- topic: Knowing that it is right -->

The links and the loop, the placing of leaders, the standby's two streams, the first step of a quicker recovery and the roll from 0.3.0 were tried on real processes, by a model that wrote none of their code.
The runs are those of [the audit of promises](../audit/promises/README.md), and of `berth bench`. Each was made once.

**No run of the new code lost a write that it had promised to keep, gave a wrong answer, or crashed. Progress could not be judged:** a cluster had four cores of a shared machine, and for most runs other tenants took 25 to 65% of those.
Most runs then failed some item of progress, with calls that were refused as `overloaded` or took over 4 s. So did the one control on the earlier code. A regression in progress could hide there.

## The audit

| Commit, and what it has | Scenario | Requests | Faults | Verdict |
|---|---|---|---|---|
| `e864c9cd`: version 4, before the redesigns | `upgrade 0`: forward, back, forward and finish | 116,576 | 68 | passed |
| | `upgrade 1`: faults while mixed | 131,852 | 75 | passed |
| | `upgrade 3`: 0.3.0's hosts and clients to the end | 69,541 | 23 | passed |
| | `failover 3`, split | 29,138 | 21 | passed |
| | `catchup 2`, split | 62,235 | 19 | passed |
| | `again 0`, as a control | 88,236 | 14 | **Y3 and Y4;** progress |
| `a0e611a1`, on a branch: recovery's first step | `failover 3` | 37,405 | 7 | progress (L3) |
| | `failover 4` | 53,505 | 13 | progress (F6, R8) |
| | `catchup 1` | 59,598 | 8 | progress (C1) |
| | `again 0` | 75,050 | 14 | **Y4;** progress (R12) |
| `2f5075c6`: links and the loop | `cargo 0` | 46,184 | 58 | progress (R8, Y8) |
| | `cargo 1`, mixed | 38,722 | 73 | **Y7;** progress (R3, Y8) |
| | `live 0` | 32,658 | 7 | progress (C1, C5, C6, R7) |
| | `bulk 0` | 56,292 | 26 | progress (R8) |
| | `failover 1` | 57,581 | 7 | progress (F6) |
| `09ff22f9`: also placement, and `backup discard` | `failoverdiscard`: 43 copies were discarded | 108,067 | 9 | progress (F6, Y8) |
| `85e448d4`: all of them | `catchup 3` | 78,465 | 14 | passed |
| | `upgrade 0` | 175,201 | 68 | **U1;** progress (Y8) |

That is 18 runs, 1,316,306 requests and 524 faults. Two more were stopped before their ends, and count for nothing.

- **U1 is open.** In the last roll, 45 probes by the SDK were refused as `overloaded`, during the second roll forward and just after `finish`. None failed in the first roll, or on the way back. The cause may be the machine or the code. The run was not repeated.
- **Y4, with and without the change to recovery.** After two losses 35 s apart, 16 and 117 requests found their actors held, though the status had shown no lag. The three whose stories were read had saved nothing. That is the symptom of [a known issue](bugs/lag-hides-orphans.md). Whether it has the same cause was not shown.
  It was first taken for a regression, until the control had run.
- **Y3, with the old sender.** A starved home was destroyed, and lost `local` writes that were up to 1.2 s old. That was [known](bugs/overload-starves-the-copy.md).
- **Y7.** During a series of power cuts, 528 calls failed as `not_replicated`, because a restarted home waited to hear from another datacenter. That wait is documented, and slow restarts probably made the cuts overlap. There was no control.

## The standby's backlog

The audit's load is too small to overflow a sender's queue. So `berth bench` gave one datacenter 2,500 calls a second, nearly all writes, to 18,000 actors in four shards, on nodes of 512 MiB.
It had cuts of 12 and 5 s, and 3 s in which the standby's answers were lost. The load went on for 15 s after the last heal, and the home was destroyed 12 s after that. So any lost write would be a fault.

On `85e448d4`, and on `96ae93a3`, which has two later fixes, each run had 131,262 operations. **No write was lost, no state's digest was wrong, and no failure lacked an excuse.** That the queues did overflow follows from their sizes, and was not measured.

Two earlier runs on `e864c9cd`, with other workloads, were starved. One broke P5 2,129 times, and the other's sweep could not read 578 keys. They say nothing of the redesigns.

## Directed tries

These had one node, and a Go host that killed itself in the middle of a handler or a task. They ran on `434247cd`, a branch that also refuses an inner call whose body has changed.

| Try | Result |
|---|---|
| `actor.All`, where both branches fail, in another order in each run | The same error in both runs, 2 of 2 |
| The time in an inner call's body | One write, and an error that asks for an ID, 2 of 2 |
| Six goroutines with the same bodies in each run | Success, and each body once, 6 of 6 |
| The same bodies in turn, in another order | Refused, as that branch documents. 0.3.0's documents allow it. |

## What was not tried

- Anything merged after `85e448d4`, but for that one run of `96ae93a3`. That includes the rules that keep leaders off a full node.
- `failoverhosts`, the new scenario for a home whose hosts have all died. **It has never run to its end.**
- The new sender beside 0.3.0's holders during a cut, and 0.3.0's hosts to the end of an upgrade on the final code.
- The refusal of hosts before 0.3.0, marks of answers on a short disk, slow or uneven nodes, and TypeScript.

## Tests that were changed

Each changed fault test was read by that model too. These had become weaker than their changes needed, and were mended:

- Every test of the sender waited up to 2 s for a Save, and then went on in silence. It now fails after 1 s. Another passed if no frame had a debt at all.
- A test of two bad nodes passed if neither lost any speed, and a test of relapses stopped at the second.
- The test that tells a lost datacenter of 0.2.0 to stop had moved to the soak.
- The checker took the 30 s before a home's actors may leave from the product's own constant.
- On the branch above, the first audit excused the refusal of an inner call whose body had not changed.

These were read later, between `ae94ee57` and `4fefbadf`:

| Changed or deleted | Verdict |
|---|---|
| `base/loop`: the order of stages, sends behind handlers, and hurried tasks | As strict. `schedule_test.go` has each, on the type that now decides. |
| `base/loop`: when a second worker joins | **Lost, and restored.** The test went with its function, but the rule had only moved. |
| `base/loop`: stolen time | The behaviour changed on purpose, and both halves have tests. |
| `actor`: a late change to a map | As strict. It reads the log once the host has stopped, since the log is now queued. |
| `actorsql`: two tests of indexes from another build | Stricter. `other_build.txt` has both cases, and asks queries where the tests searched pages. The same build still rebuilds nothing. |
| `balance`: settling, and what holds up a move | As strict. They now run each node's balancer. That leaders stay put beside a node that has just gone is in `TestANodeThatIsAwayKeepsItsPlaceUnlessItIsBackWithLessSpeed`. |
| `balance`: the tests of capacity | Sound. Each names the counts that it wants, and covers a node that is late, full or short of cores. |
| The audit: U5 and H9 | Half of each is about hosts of 0.1.0, which are now refused (`node/heartbeat_test.go`). `TestWhatVersion2AddsWaitsForTheUpgrade` has the other half, on real processes. The audit rightly reports both as not checked. |
| The audit: five scenarios for 0.1.0 | **Partly lost, and restored.** `-stage` replaced them, but kept most hosts and all clients old, so new hosts hardly met old nodes. The stage `newhosts` has that. No scenario restarted nodes during a cut: `upgradeincut` does. |
| The audit: three excuses for 0.1.0 | Stricter without them. |

`failoverhosts` has now run to its end, in both variants. F14 held. The checker blamed 21 closes that [the reference](../docs/reference/sockets.md) allows, of sockets whose actor had no host for 20 s, and now knows that cause.
