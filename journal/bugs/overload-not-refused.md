# Overload was not always refused in time

There were four causes.

**A client went on refusing for about 6 s after an overload.** Its limit grew each time that it was reached, so a caller that sent in bursts grew it back slowly.
Both clients now lift the limit 2 s after the last warning. `TestAWindowOpensSoonAfterAnOverloadForACallerThatSendsInBursts` and `window.test.ts` show it.

**Calls to one busy actor timed out.** A gateway judged only on arrival whether a call would spend half of its time in the actor's line. If the actor had not answered yet, or then slowed down, calls reached its host with no time left, and ended in doubt.
A call that has spent half of its time in line is now refused when its turn comes. `TestCallsThatHaveWaitedInLineForHalfOfTheirTimeAreRefused` shows it.

**Calls that had reached a busy actor's host timed out there.** The audit's `overload` still left 383 calls in doubt on a busy machine. Its record shows an actor that ran 30 to 90 calls a second, and waits that rose steadily to 9.5 s.
Each of three gateways may have 256 calls at the host before its own line begins, and learns that the actor is slow only from replies that are seconds old. So 768 calls waited at the host, which kept each until its time was up.
And a gateway repeats a call each second, after which it took any failure for a "maybe".

A host now refuses a call that is still behind others with a quarter of its time left, or with less than its actor's handlers have lately needed (`sdkcore/host/pace.go`, `core/pace.ts`).
A gateway remembers which attempts are in doubt, and says "no" once each has been refused (`gateway/retry.go: onLateRefusal`).
`TestABusyActorRefusesTheCallsThatItCannotServeInTime`, `pace.test.ts` and `TestACallIsInDoubtUntilEachOfItsAttemptsHasBeenRefused` show those.
With the scenario's handler slowed from 10 to 14 ms, 378 calls were not refused as they should be without the host's rule. With it there were none, on Go hosts or on TypeScript ones.
Calls behind one handler that does not end still time out, as does a call whose own handler or Save takes longer than was kept for it.

**New HTTP connections were left to time out.** Each request that waits makes its caller open another connection, and a crowded node admits those slowly, the newest first. The oldest waited for 10 s, and were then closed with no answer.
They now get `overloaded` after 5 s. Under TLS they are closed then, before the handshake, so no request has been sent. `TestANewConnectionThatHasWaitedTooLongIsRefused` shows the refusal.

The 6,827 timeouts of the benchmark were all at one node, in a run that froze one for 25 s. A frozen node can refuse nothing.

**Cost.** A call or a connection that would have been served after more than half of its time is now refused. The first three fixes have mutants.

## The runs

`agents.json`, cut to 35 s and 120,000 actors at scale 0.08, saturated the four cores of its cluster. In two runs, 9,013 operations a second were answered. None failed or timed out, the sweep included, and no node took more than 718 MiB.

`surge.json` ran three times over HTTP at scale 0.016, with a surge of 20 s and no frozen node. The surging datacenter's nodes shared one core. Of about 7,600 requests a second, a third to two thirds were refused, all as `overloaded`, and none timed out.
The slowest refusals took 9.3, 6.4 and 5.6 s. Nothing failed later than a second after the surge, and no node took more than 769 MiB.

Both were on `c4ea28aa`, on a quiet machine. No surge before the fix got as far as its report, and `agents.json` failed nothing before it either, so these do not show how much it helped. Neither was at full length.

### At full length

Each ran once, held to five cores of a machine whose load average was 60 to 100, with 1 GiB for each node. All promises that `berth bench` checks held, and neither sweep had a failure. Neither was under TLS.

| | `surge.json --http --scale 0.016` | `agents.json --scale 0.06` |
|---|---|---|
| Saturation | The surging datacenter's three nodes shared one core. They were sent about 6,900 requests a second, and answered 1,224. | 4.5 of the five cores were in use, and the median call waited 99 ms. |
| Refused | 332,793, all as `overloaded`, in 5.8 s at p99 | None of 1.76 million |
| Timed out | 6,870 at the node that was frozen, and 1 at another | None; the slowest took 1.8 s |
| Afterwards | The last failure came 2 s after the surge | |
| Largest node | 547 MiB | 503 MiB |

The frozen node's timeouts are about three seconds of its share, which is how long it takes to fail two checks of `/servingz`.
In the surge the generator itself ran up to 3.7 s late, and that counts in each wait. We did not trace the one other timeout. `agents.json` was close to its limit, but not past it.

A second run of `agents.json`, at scale 0.085, was past it, and **422,131 of its 2.3 million timed operations timed out,** while 45,410 were refused. Nothing hung, the promises held, the sweep had no failure, and no node took more than 576 MiB.
The generator shared the five cores and fell the whole 10 s behind, so it sent many operations with little or no time left. The run therefore cannot show whether the nodes would have refused them in time. That needs a generator with cores of its own.

### With a generator on cores of its own

The cluster had three cores and 1 GiB for each node, and the generator had two to six others. In `surge.json` the surging datacenter's nodes shared a fourth. Other work kept the machine busy, and some of it ran on those cores.
Each row is one run, and "short" is `agents.json` with 15% of its population and 80 s of load, followed by 25 s of less. The three fixes are described below.

| Run | Fixes | Sent, answered a second | Generator late, p99 | Refused | Timed out | Largest node, MiB |
|---|---|---|---|---|---|---|
| Short, scale 0.085 | None | 9,600, 6,174 | 16 ms | 255,716 | 3 | 422 |
| `agents.json --scale 0.085` | None | 9,600, 5,786 | 73 ms | 962,402 | 3 | 592 |
| Short, scale 0.17 | Two | 19,100, 5,725 | 1.8 s | 1,046,000 | 4 | 526 |
| Short, scale 0.17 | All | 19,100, 4,992 | 66 ms | 1,116,784 | 0 | 499 |
| `surge.json --http --scale 0.016` | None | 7,600, 2,535 | 2.3 s | 298,177 | 7,571, all at the frozen node | 508 |
| `surge.json --http --scale 0.02` | Two | 9,500, 2,587 | 0.3 s | 413,493 | 3,539, all at the frozen node | 622 |

So the 422,131 timeouts did not recur. Nothing hung, all promises held, and no sweep had a failure. The surges' requests were not under TLS, and none failed later than 5 s after the surge.
When the first run's load fell to 2,400 a second, nothing failed after 5 s. In the fourth, 1,666 more were refused, and the last 20 came 15 to 20 s later; we did not find out why.
The third fell only to 4,800 a second, which is close to what the cores could do, and 9% were still refused.

The experiment traced the few calls that ended in doubt, there and in [a crowd of large calls](large-calls-crowd-out-work.md#many-callers), and found three more causes.

**A client repeated a refused request until its time was nearly up.** The last attempt was then admitted, or not yet read, with too little time to be answered, which turned a sure "no" into a timeout.
Both SDKs now repeat it only in the first half of its time, unless it is in doubt. With 600 clients of large calls, that alone cut the calls that timed out or ended in doubt from 1,201 to 363.
`TestOverloadIsRetriedLateOnlyToSettleADoubt` and a test in `client.test.ts` show it. The cost is that a request is no longer served if an overload ends in the second half of its time.

**A client's own window held back a call in doubt.** It took any `overloaded` for a call that was never admitted, even one that said "maybe". Such a call was not sent again for 6 s, and ended in doubt.
It now counts as admitted. `TestACallThatOverloadLeftInDoubtCountsAsAdmitted` shows it, and `TestTypeScriptPlan` holds the other SDK to it.

**A home abroad took each repeat for a new call.** A gateway keeps extra room for requests that were admitted before, but that mark was not passed on. So a call that had gone unanswered for 2.5 s had its repeats refused, and stayed in doubt.
`TestAHomeAbroadIsToldThatACallWasAdmittedBefore` shows it. The extra room is bounded, so this makes such an end rarer, and not impossible. One run with none in place of five is weak evidence.

Each of the three has a mutant. No format changed.

**Attacked** by a tester, who found nothing. These rules change only when a request is repeated, and not what it is said to have done. On a cluster, a Node.js client made 3,000 calls at once during a stall of 1.8 s, first of the host and then of the node, and all were served.
That client also made some of the [large calls that were checked under faults](large-calls-crowd-out-work.md#many-callers), and none had a false "no". The Go client's rules were reviewed, but not run against a cluster.

## What a second check found

No way was found to a false "no" from late refusals, but no test of the simulator aimed at them. `crowdSlowActors` in `TestRareBranches` now does.
Within 30 seeds it catches a gateway that says "no" while an earlier or a newer attempt is unanswered.
