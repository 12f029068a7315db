# Handlers that never return keep memory

It is what [hung-handlers](hung-handlers.md) left, in both hosts.

**How it showed.** A handler that never returned kept the whole state of its generation in memory, after the actor had slept or moved. Each also kept its own copy of the typed state.
One large actor that hung again and again so filled its host, which then refused other actors until it was restarted. No data was lost.

**The cause.** A handler that was given up on may still read, so its context refers to the state. Neither language can end a handler from outside.

**The fix.** Nothing changes while memory is ample. From 60% of the heap's limit, which is well before a host refuses anything, two rules apply to handlers that have run on for 5 s after they were given up on.

- The state of a generation that has ended is freed. A later read gets no answer, since the program might act on one outside Berth. In TypeScript it throws. In Go it panics if a handler's goroutine makes it, where the host recovers.
  In any other goroutine it is logged and waits for good: a panic would end the host, and after `runtime.Goexit` whoever waits for that goroutine would go on as if it had found nothing.
- Each further handler of that actor that is given up on makes the actor wait, for 1 s and then twice as long, up to 10 minutes. Its calls fail as `overloaded` meanwhile. This bounds the copies of the typed state, which no host can take from a handler.
  The actor still serves again once the cause has passed, since a handler is tried after each wait.

A real Go host with a budget of 256 MiB was given 100 actors of 3 MiB that each hung once, and 100 harmless ones. Without the fix it said that it was full and refused 53 of the harmless. With it, it was never full and refused none.

| Option that lost | Why |
|---|---|
| Free the state as soon as the generation ends | A handler that is only slow during a move would panic, on a host with memory to spare. |
| Share one copy between generations | It bounds one actor, but an outage of a service hangs many. |
| Read from the home again | A read in TypeScript cannot wait. |

**Found on the way.** In Go, a handler that outlived its generation found no alarms and no connections, as [a TypeScript one](evicted-handler-sees-nothing.md) once found no keys. It now keeps them with its keys.

**Found in review.** In TypeScript that read ended the whole host, if it was made in a listener of something that handlers share, such as a connection: Node does not say whose such an exception is.
It is now known by its type, and logged (`host/uncaught.ts`). A test in `uncaught.test.ts` failed before. The emitter's later listeners still miss that one event, as after any exception.

**Many actors.** Each hung handler keeps its request, its copy of the typed state, its own variables and in Go its goroutine. Hung handlers of very many different actors so still filled a host, which refused all others for good.
To refuse an actor for the handlers of others would be the same harm, and only the end of the process frees what a handler itself holds.
So a host that has hung handlers, and has been too full to serve any actor for a minute, now hands over and ends (`sdkcore/host/clog.go`, `core/clog.ts`). It served nobody, so nothing is lost, unless nothing restarts it and the handlers would have returned later.
Real hosts of both SDKs, with 256 MiB, were sent 100 calls that each hung with 3 MiB. Both exited with the code 1, about a minute after they were full.

**Tests.** `TestAHungHandlerDoesNotKeepTheStateOfAnEndedGeneration`, `TestAnActorWhoseHandlersGoOnHangingCannotFillItsHost` and `TestAHandlerThatRunsOnKeepsItsStateUnlessThatMustGo` in `internal/sdkcore/host`,
and `TestAHungHandlerWhoseStateWasFreedGetsNoAnswerToARead` in `actor`, each with a mutant. `hung-memory.test.ts` has twins of the first three.
The first, and its twin, were expected to fail, and asked for the state to go at once and with memory to spare. They now make memory short and let 5 s pass, and also require that no read is answered. That replacement was checked independently.
`TestAHostThatTheHungHandlersOfManyActorsHaveFilledEnds`, and its twin, replace an expected failure that asked a host to take requests away from running handlers.

**The cost.** While memory is short, an actor whose handlers go on hanging is refused for up to 10 minutes at a time, whatever the method. A Go read that panics or waits leaves a lock held if the program has not deferred its release, and one that waits does so in any case.

**Still open.** Nothing bounds what hung handlers keep. A host that they have filled takes no new actor, and does not end while it can still serve one. `TestTheHungHandlersOfManyActorsKeepBoundedMemory` shows the first, and is expected to fail.

**A fix that was undone.** One small actor with steady callers keeps such a host alive. So the host was also made to end if its actors' saved state took under a tenth of its live memory.
An outside test of the SDKs then filled a healthy host with running steps, of 2 MiB of variables each, and added one hung handler that held nothing. Both SDKs' hosts ended after a minute, and 40 to 68 steps began again.
A host cannot tell whose variables fill it, and to end a host that works is worse than the old bug.
