# Storms of calls on one key
<!-- topic: Speed -->

## The problem

`workloads/storm-calls.json` has 5,000 clients in four datacenters ask for one key within 200 ms. Half of them call the actor, and three calls in ten write.
At peak the slowest took up to 400 ms on a new key, and 510 ms on a sleeping one. The targets are 350 and 250.

## What the slowest caller waited for

**On a new key it made two wide-area trips, one after the other.** All four datacenters claim the key, so the decision takes a second round, and reaches `ap-northeast` after 160 to 185 ms.
Only then did its calls leave for the winner's home, a round trip of 150 ms. That is 310 to 335 ms with no commit at all. Five commits come on top: claim, promise, accept, acceptance, and the decision with the placement.

**On either key it waited in the hot actor's [line](overload.md#a-hot-actor).** A key had 256 places at its host. A call keeps its place until the Save in flight and then its own have committed, and a read waits for earlier writes too.
So about 128 calls passed for each commit, and 2,500 calls took 20 commits. A line could gain places, but only one for every 16 calls, and only while they queued for under 2 ms on the way.
A sleeping key needs one wide-area round trip, one commit for the wake and two for Saves. All the rest was the line.

## The two changes

1. **Extra places for one burst** (`gateway/line.go`). Each gateway has a token bucket of 4,096 places, refilled at 1,024 a second. A key may use them once a reply has shown that its actor can run that many calls in 250 ms.
   An actor that stays hot empties the bucket, and is then held as before, but for those 1,024 calls a second.
2. **Early copies** (`gateway/early.go`). When a datacenter hears of another's claim, it sends its waiting calls to that claim's home. They cross while the claims are being decided, and only the reply is left to travel afterwards.

These are the simulator's figures, with the workloads' round trips and the real gateway, leader and host. It charges no CPU time, and a shard commits one batch at a time, so the slower commits stand for a loaded cluster.
Each is the slowest request of ten storms: five choices of datacenters, and two seeds.

    go test ./test/sim -run - -bench Storms

| Slowest request, ms | Mean commit, ms | Before | Extra places | Early copies | Both |
|---|---|---|---|---|---|
| New key | 1 | 339 | 339 | 253 | **251** |
| | 6 | 434 | 377 | 323 | **303** |
| | 12 | 566 | 431 | 480 | **367** |
| | 24 | 933 | 543 | 888 | **527** |
| Sleeping key | 1 | 160 | 160 | 160 | **160** |
| | 6 | 183 | 184 | 183 | **184** |
| | 12 | 226 | 210 | 226 | **210** |
| | 24 | 467 | 246 | 467 | **246** |

We also ran real clusters at scale 0.02 with whole storms, alternately, on a machine with a load average of 100 to 290. The noise in the table below is larger than the gain. `docs/compare.sh storms` makes that comparison.
[One later run on a quiet machine](past-performance.md#latency-and-failover-on-one-machine), at scale 0.25, **met both targets**: 244 to 294 ms on five new keys, and 115 to 172 on three sleeping ones.

| Three runs | Before | After |
|---|---|---|
| The generator's lateness, p99, ms | 60, 89, 46 | 304, 24, 22 |
| Slowest on a new key, ms | 929, 888, 661 | a failure, 394, 371 |
| Slowest on a sleeping key, ms | 480, 409, 223 | 734, 206, 241 |

In the first run after the change the machine was at its worst, and 2,111 requests were refused as `overloaded`, as many get-or-creates as calls. We did not find out which limit refused them.
It led to two rules: a gateway sends no copies while one of its valves is shut, and a call whose copy is refused for overload still gets its ordinary attempt.

## Why early copies are safe

- A copy is an ordinary forwarded call, pinned to its candidate's ID. Its home runs it only once that ID is the key's decided, durable binding. So no handler runs before its claim has won.
- All candidates are claims on version 1, and at most one is decided. So at most one copy can run. No actor comes before version 1, so no earlier attempt at the call can have reached an older one.
- Until its own datacenter knows the decision, the request is *in doubt*. It follows no cached route, replies to its copies are held back, and any error says "maybe". The error names no actor, so a client treats it as it does a lost gateway.
- If the binding names a candidate, that copy becomes the current attempt, and the usual rules for repeats apply. If it is version 1 and names none, no copy can have run.
  Otherwise the key has already had another actor, and the gateway holds an inquest before it calls the present one.

`TestContestedNewKeys` adds a stream of contested keys, with destroys and moves, to the simulator's faults.

The cost is about three copies for each call in a storm, and none for an uncontested create. Streams, WebSocket connects and bodies over 16 KiB are not copied, and nor are calls that create after a destroy.
A call that fails while its key is contested now says "maybe", where it could have said "no".

## What we did not choose

- **One guess, at the highest-ranked claim.** In two of the five storms another claim wins, because a ballot must choose a claim that might have been decided on the fast path. The slowest request would not have improved.
- **Waiting for the accept** before guessing. That guess is nearly always right, but by calculation it comes only 10 to 37 ms before the decision.
- **More places for as long as commits are slow.** That would give an actor that stays hot more of its node, and protecting its neighbours is what the line is for.

## What went wrong

At first each losing copy made its home ask a majority, since a call for an unknown ID usually means that the local binding is stale. With commits of 12 ms that undid the gain: 463 ms.
A claim that lost can never come back, so the local binding now answers.
