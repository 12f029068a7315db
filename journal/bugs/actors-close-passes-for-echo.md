# An actor's close passed for the echo of the client's

**How it showed.** A tester of the clients found it on separate processes, with no fault. An actor closed a connection with `1000, "kicked"` at its first message. The TypeScript client had sent two more, and closed with `4001, "mine"`.
It reported its own close, which says that every message was handled, though those two had been skipped. A plain WebSocket client got the actor's.

**Cause.** The client took any answer of 1000, or of its own code, for the echo, and reported its own code and reason in that answer's place. Go's `Close` likewise returned nil for any 1000, whatever its reason.

**Fix.** The TypeScript client reports the answer as it came (`client/socket.ts`). Go's `Close` returns nil only for the exact echo, which is 1000 with no reason (`client/socket.go`).
The tester's script then got `1000, "kicked"`, and still its own close when nothing was skipped, on Node.js 20, 22.0 and 24.

**Tests.** "an actor's close is not taken for the echo of the client's" in TypeScript, and `TestAnActorsCloseDoesNotPassForTheEcho` in `client`. The mutant is `client_takes_an_actors_close_for_the_echo`.

**Cost.** Go's `Close` returns a `CloseError` if it crosses an actor's 1000 that has a reason, even if nothing was skipped. It already did once `Receive` had seen that close.

## When both close alike

**How it showed.** That fix left the plainest case: an actor and its client that both close with the default, 1000 and no reason. The guarantees only advised against it.
With the tester's script changed to do so, both SDKs reported that three messages were handled, of which two had been skipped.

**Cause.** The actor's close and the echo were the same bytes.

**Fix.** Both SDKs offer the subprotocol `berth.mark-closes`. For such a client the node puts a zero byte before the reason of a close that is not the echo (`node/httpapi/socket.go`), and the SDK removes it.
Go's `Close` then returns the actor's close as a `CloseError`. The TypeScript client reports 1006 if the actor's close equals its own, and otherwise the actor's, as before.
A rerun found a sibling: the actor's close had come just before `close()` was called, and `await socket.closed` then gave what looked like the echo.
From that call on, `closed` now has 1006 too. `onClose`, and a promise that was taken earlier, have by then had the actor's close.
Hooks and other clients see the codes and reasons that they did. A reason of 123 bytes has no room for the mark, so the TypeScript client never takes one for the echo.

The options that lost:

- The node answers differently when it knows of a skipped message. It does not know, if it writes the actor's close while the message is still on its way.
- An acknowledgement before the echo. A browser shows no message after `close()`, and no pong at all.
- A mark on the echo, or on every client's closes. An SDK would get no echo from an older node, or plain clients would see other reasons.
- A parameter in the query. An older node refuses one that it does not know, but ignores a subprotocol.

**Tests.** `TestAnActorsCloseIsMarkedForAClientThatAsks`, `TestAnActorsCloseWithNoReasonDoesNotPassForTheEcho`, and in TypeScript "an actor's close with the client's own code and reason is not taken for the echo"
and "a close that comes after the actor's is not confirmed by it". The mutant is `httpapi_leaves_an_actors_close_unmarked`.

**Cost.** The WebSocket API has one more subprotocol, which is optional. The fix needs both a new node and a new SDK; with an older one of either, a close is as it was.
A close that crosses the actor's is reported as unconfirmed even if nothing was skipped. So is a TypeScript client's close with a reason of 123 bytes, and the echo of a reason that starts with a zero byte is reported without that byte.
An actor's reason loses a leading zero byte if it is 123 bytes long, or comes through an older node.

**Attacked.** A tester closed about 1,400 sockets in every order, from Go, Chromium and three versions of Node.js, and kicked 2,119 more, some while nodes restarted. No close was confirmed falsely, and no mark reached a program.
The exception is the one above: a promise that had settled before `close()` has the actor's close, and cannot be changed. A zero byte in a reason has not been tried in Firefox or Safari.
