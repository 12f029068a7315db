# A socket of an actor that moves several times a second may close

Found by an outside test under mixed load. With about 2.6 moves and as many reschedules a second for each key, between none and a fifth of the sockets closed with 1012, while their actors ran other handlers. Nothing is lost or out of order.

**Cause.** A change could stop an actor as soon as the last had ended, and a message had no claim to the next generation's turn. From a far datacenter it could miss every one, and after 20 s its socket closed.

**Measured.** Moves alone did not show it. On real processes, up to eight callers moved a `local` actor among two or four datacenters, two to seven times a second for 40 s. A socket in a fifth had each echo within 0.7 s.
With the first test's load and twice its changes, 6 of 53 sockets closed in one run, all of replicated kinds. Changes then came faster than they could be made, so one was always waiting. One actor ran in only 3 of 80 generations, and a quarter of all calls failed too.
So a fix must give all of an actor's callers a share beside its changes, and not only its sockets.

**Fix.** A call that has met three stale routes says so when it asks for the next, also through a gateway abroad. The home then keeps changes from stopping that generation for 500 ms (`home/turn.go`).
A change waits for only one such turn, so calls cannot starve it. A call that is told of a newer version also follows at once, and so reaches the next home while [that is still marking](hot-key-moves-fail.md).

| Option, not built | Why not |
|---|---|
| Let the calls that were held for one change run before the next | They go back to their gateways for a route, so the home cannot tell when they have run. |
| Keep an actor for the longest round trip after each change | It would work, but slows every evacuation and failover that follows a change. |
| Never close the socket | Its messages would wait all the same, and the client would not know. |

With the first test's load, on a busy machine, no socket closed in four runs without the fix or three with it. Of about 2,400 calls, 200 and 84 failed in the two that were counted without it, and 35 and 30 with it. That load changes some keys faster than they can be.

**Cost.** Two optional fields, and up to 500 ms for a change that follows a starved call. A replicated actor that takes longer than that to be copied after a move can still miss a turn.

**Tests.** `TestAStarvedCallRunsBeforeTheNextChangeAndDelaysThatOnlyOnce`, in `internal/shard`, and `starved_test.go` in `internal/gateway`.
There `TestASocketOutlastsAnActorThatIsAlwaysOneMoveAhead` keeps a socket open for 40 s, through a whole gateway, and also requires that its message is handled.
It replaces an expected failure of that name in `sockets`, which refused every call whatever the gateway said. Only a socket that never closes could pass that, and the reference says that one closes after 20 s.
