# An actor's close passed for the echo of the client's

**How it showed.** A tester of the clients found it on separate processes, with no fault. An actor closed a connection with `1000, "kicked"` at its first message. The TypeScript client had sent two more, and closed with `4001, "mine"`.
It reported its own close, which says that every message was handled, though those two had been skipped. A plain WebSocket client got the actor's.

**Cause.** The client took any answer of 1000, or of its own code, for the echo, and reported its own code and reason in that answer's place. Go's `Close` likewise returned nil for any 1000, whatever its reason.

**Fix.** The TypeScript client reports the answer as it came (`client/socket.ts`). Go's `Close` returns nil only for the exact echo, which is 1000 with no reason (`client/socket.go`).
The tester's script then got `1000, "kicked"`, and still its own close when nothing was skipped, on Node.js 20, 22.0 and 24.

An actor's close with the very code and reason that the client gave still looks like the echo, as when both leave them out. The two closes may cross on the way, so the node cannot change that,
and a mark on the echo would change the protocol for every WebSocket client. An actor that wants its clients to know gives a code or a reason.

**Tests.** "an actor's close is not taken for the echo of the client's" in TypeScript, and `TestAnActorsCloseDoesNotPassForTheEcho` in `client`. The mutant is `client_takes_an_actors_close_for_the_echo`.

**Cost.** Go's `Close` returns a `CloseError` if it crosses an actor's 1000 that has a reason, even if nothing was skipped. It already did once `Receive` had seen that close.
