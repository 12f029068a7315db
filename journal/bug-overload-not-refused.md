# Overload was not always refused in time

There were four causes.

**A client went on refusing for about 6 s after an overload.** Its limit grew each time that it was reached, so a caller that sent in bursts grew it back slowly.
Both clients now lift the limit 2 s after the last warning. `TestAWindowOpensSoonAfterAnOverloadForACallerThatSendsInBursts` and `window.test.ts` show it.

**Calls to one busy actor timed out.** A gateway judged only on arrival whether a call would spend half of its time in the actor's line. If the actor had not answered yet, or then slowed down, calls reached its host with no time left, and ended in doubt.
A call that has spent half of its time in line is now refused when its turn comes. `TestCallsThatHaveWaitedInLineForHalfOfTheirTimeAreRefused` shows it.

**Calls that had reached a busy actor's host timed out there.** The audit's `overload` still left 383 calls in doubt on a busy machine. Its record shows an actor that ran 30 to 90 calls a second, and waits that rose steadily to 9.5 s.
Each of three gateways may have 256 calls at the host before its own line begins, and learns that the actor is slow only from replies that are seconds old. So 768 calls waited at the host, which kept each until its time was up.
And a gateway repeats a call each second, after which it took any failure for a "maybe".

A host now refuses a call that is still behind others with a quarter of its time left, or with less than its actor's handlers have lately needed (`host/pace.go`, `core/pace.ts`).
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

[A crowd of large calls on a starved machine](bug-large-calls-crowd-out-work.md) still times out, if it comes from many clients.

## What a second check found

No way was found to a false "no" from late refusals, but no test of the simulator aimed at them. `crowdSlowActors` in `TestRareBranches` now does.
Within 30 seeds it catches a gateway that says "no" while an earlier or a newer attempt is unanswered.
