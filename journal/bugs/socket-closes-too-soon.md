# A socket closed cleanly before its actor had the messages

**How it showed.** A tester of the clients sent on a socket and closed it. Go's `Close` returned nil and TypeScript reported 1000, yet messages were dropped with no word:
one whose actor was streaming for 35 s, with no fault, and 213 of 400 when the node was stopped cleanly 3 s later. With 1,500 slow messages, `Close` gave up after 5 s and lost the rest.

**Cause.** The WebSocket library echoes a close as soon as it reads one, when up to 512 messages may be waiting at the gateway. Those are given up if the actor takes none for 20 s, or if the node stops, and by then nobody was left to tell.
The library's own `Close` waits only 5 s for an answer, and can return nil without one.

**Fix.** The node holds a client's close back beneath the library until every message before it has been handled (`node/httpapi/closehold.go`). Meanwhile the socket is open to the gateway,
so whatever gives a message up closes it in the usual way, and that close is the answer. This serves any WebSocket client, which an acknowledgement among the messages would not.

A message also passed for handled if its hook failed, or if its host skipped it because the connection had been closed. The echo could then overtake the close in the outbox.
Both hosts now reply to a skipped message with an `Error`, as they did to one that failed, and after either the node waits for that close.

Go's `Close` writes the close itself, reads until the answer, and returns nil only for 1000. It gives up, with 1006, after two minutes or when the node has been silent for six seconds.
The TypeScript client waits while it hears from the node, and reports 1006 after 10 s of silence. The package `ws` ends the wait after 30 s, and a browser shows no messages after a close.

[At first the actor's own close could pass for the echo](actors-close-passes-for-echo.md).

**Tests.** `TestACloseIsEchoedOnlyOnceItsMessagesAreHandled`, `TestACloseIsFoundHoweverItsConnectionIsRead`, `TestAMessageThatTookNoEffectDoesNotPassForHandled`, `TestTheReplyToASkippedMessageIsNotEmpty`
and `TestCloseWaitsForTheNodesAnswerAndReportsIt`. In TypeScript, "a close waits while its node sends heartbeats" and "the reply to a skipped message is not empty".
The simulator now fails if a message that took no effect passes for handled.

**Attacked** by another tester of the clients, on real processes with both hosts. About 3,700 closes in Go raced `Send` and `Receive` under the race detector, most while nodes were restarted, killed and paused, and none returned nil falsely.
Frames sent a byte at a time, fragments, bad closes, resets, a destroy, a move and a reschedule gave no false echo, nor did Chromium, and a node still restarted in under a second. Three things broke, and are fixed:

- A client that sent only the first byte of a close was never pinged again, and its socket was still open after 140 s. So would one be whose host skips a message and posts no close.
  Once nothing is unhandled, a close now has 30 s to end, as a rerun showed (`TestACloseThatCannotBeAnsweredDoesNotHoldItsSocketForEver`).
- Node.js 22.0 reports 1005 for a connection that breaks after a close, which the TypeScript client took for the echo: it reported 1000 with none of five messages handled.
  It now needs `wasClean` as well ("a connection that breaks during a close is not taken for its answer").
- [A `Receive` whose context ended could leave its socket open](receive-leaves-socket-open.md), which is older than this fix.

**Cost.** A close takes as long as the actor needs for what was sent, and holds its connection for that time. A client that stops waiting sees 1006, though its messages may all be handled.
A token cannot be refreshed after the close has been sent, so one that expires during the wait ends it with 4401. The host protocol has one more reply.

**Attacked again.** A second tester tried those fixes on separate processes, and found nothing. An unfinished close was hung up 30 s after its last message was handled, also behind 40 s of work. One that took 20 s to arrive, or waited for 50 s of work, was echoed.
On Node.js 22.0 and with `ws`, a connection that was ended or reset during a close gave 1006. The helper of `TestACloseIsEchoedOnlyOnceItsMessagesAreHandled` sends the same bytes as before, and the test keeps every assertion.
