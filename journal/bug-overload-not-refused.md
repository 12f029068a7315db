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
Calls behind one handler that does not end still time out, as does a call whose own handler or Save takes longer than was kept for it.

**New HTTP connections were left to time out.** Each request that waits makes its caller open another connection, and a crowded node admits those slowly, the newest first. The oldest waited for 10 s, and were then closed with no answer.
They now get `overloaded` after 5 s. Under TLS they are closed then, before the handshake, so no request has been sent. `TestANewConnectionThatHasWaitedTooLongIsRefused` shows the refusal.

The 6,827 timeouts of the benchmark were all at one node, in a run that froze one for 25 s. A frozen node can refuse nothing.

**Cost.** A call or a connection that would have been served after more than half of its time is now refused. The first three fixes have mutants.

## The runs

`agents.json`, cut to 35 s and 120,000 actors at scale 0.08, saturated the four cores of its cluster. In two runs, 9,013 operations a second were answered. None failed or timed out, the sweep included, and no node took more than 718 MiB.

`surge.json` ran three times over HTTP at scale 0.016, with a surge of 20 s and no frozen node. The surging datacenter's nodes shared one core. Of about 7,600 requests a second, a third to two thirds were refused, all as `overloaded`, and none timed out.
The slowest refusals took 9.3, 6.4 and 5.6 s. Nothing failed later than a second after the surge, and no node took more than 769 MiB.

Both were on `c4ea28aa`, on a quiet machine. No surge before the fix got as far as its report, and `agents.json` failed nothing before it either, so these do not show how much it helped. Neither workload was run at full length, or under TLS.
