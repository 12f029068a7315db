# Handlers that never return keep their actor's state in memory

**Open.** It is what [hung-handlers](bug-hung-handlers.md) left, in both hosts.

**How it shows.** A handler that never returns keeps the whole state of its generation in memory, after the actor has slept or moved. A large actor that hangs once in each generation can so fill a host,
which then refuses other actors until it is restarted. No data is lost. The host's log and `berth status` name the actor.

**The cause.** A handler that was given up on may still read, so its context refers to the state. Neither language can end a handler from outside.

**Why the state is not let go.** A later read would need some answer, and reads return no error. To say that a key is absent is a wrong answer, on which a handler that was only slow may act outside Berth.
A panic or an exception may come in a goroutine or a callback of the program's own, and in Go that ends the host with all its actors. To block the read would keep the program's locks for good.

**Tests.** `TestAHungHandlerDoesNotKeepTheStateOfAnEndedGeneration` in `internal/host`, and `hung-memory.test.ts`. Both are expected to fail.
