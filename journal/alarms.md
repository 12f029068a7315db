# Alarms
<!-- topic: What an actor can do, and how it is seen -->

An alarm must wake one of 40 million sleeping actors, at least once, whatever fails. It is also the first thing in Berth that needs a wall clock.

## An alarm is state, and the home reads one entry

Alarms are entries of the actor's state, so atomicity, moves, destroys and lost state needed no new rule. One more entry says when the earliest is due.
The home lists that in an index by time, in the same commit. `Save` and `Copy` did not change. The one new frame is `Ring`, and it has no answer:
the next `Save` of that entry is the answer. A host keeps no timer, and checks a `Ring` as it does a call.

A field in `Save` was the other way. It would have needed its like in `Copy` and `Arrival`, and was not built.

Hooks, sockets' events and alarms share one mechanism: a call whose method starts with `$`. Reading them together showed two bugs that none had alone.
A handler's calls to other actors took their idempotency keys from the hook's name and the generation, so a second alarm's call, or a second message's,
would have been taken for a repeat of the first. Each alarm now has a token. And a close hook that failed would have kept the alarms that it set.
`actor/actortest` tests both.

An actor with no alarms has no field for them. A call has one pointer, which with those for sockets and streams took it from 256 bytes to 280; packing its flags took it back.
A destroy or move reads one more key.

## Two clocks

With the leader's clock alone, one node whose clock jumps a year ahead runs every alarm of its shards, and nothing can undo that. So the host's clock must agree.
A host that is a little behind drops the first `Ring`, and the next comes 25 ms later.

For the same reason the home writes nothing that it has read off its clock. The first design put off an alarm that could not run by moving it in the index,
to "now and a bit". One wrong now would have put it off for a year. Such alarms now stay where they are, and a second cursor goes back over them.
The first cursor only follows the clock. Moving it back for an alarm that is set in the past would let one actor in a loop starve the rest, so those join the line directly.

## Pacing a backlog

This was the first design, and [the window now follows the shard](pacing-alarms.md).

A shard started at most 32 rings in 10 ms, less those of the last 75 ms that are unanswered. A plain window would have been simpler, but 32 hooks of 4 s each would
hold a shard to 8 alarms a second. On a simulated stage (`go test ./internal/shard -run 'Alarms|Ring'`) 600 alarms start within 0.2 s if hosts answer, and within 1.6 s if none does.
By arithmetic, a million take 26 s on twelve shards that keep up, and about 200 s on twelve that are overloaded.

`go run ./experiments/backlog` makes many sleeping actors due at one instant, beside 1,000 calls a second. It has only been run on a 32-core machine whose load average
was 110 to 250, so that calls were slow with no alarms at all. These figures show little, and need a quiet machine.

| Actors | Window | Calls before: p50, p99 | Calls meanwhile | Last alarm |
|---|---|---|---|---|
| 15,000 | 32 | 44, 169 ms | 183, 486 ms | 4.2 s |
| 15,000 | 4,096, which is hardly any | 23, 101 ms | 36, 263 ms | 1.0 s |
| 50,000 | 4,096 | 66, 261 ms | 2.3, 4.3 s | 12.9 s |

Each is one run, and the load fell between the first two. Six more runs at 50,000 gave no figure: two paced ones had not finished their alarms after 12 s, and the rest timed out or were refused.
So a backlog with no pacing can hold calls up for seconds, but **it has not been shown that this pace protects them**.

## Checking

The simulator's counter notes each alarm in a key of its own, so its checker knows nothing of how alarms are kept (`test/sim/alarm.go`). Wall clocks step by up to a year
on nodes, or by seconds on hosts. The first 1,000 seeds, with 22,088 rings, found nothing. They had only 11 alarms run again after a lost save, so faults now also strike during hooks.

## actortest

It runs the real host, with a home and gateway of about 170 lines that never lose a frame. The real leader ticks four times a second, so moving its clock on by a year would take
a hundred million steps. The stand-in jumps from one alarm or sleep to the next. `testing/synctest` would also move `time.Now`, but an Example cannot use it; hence `Context.Now`.
