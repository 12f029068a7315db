# The audit garbled a message while it closed a socket

**How it showed.** An overloaded audit (`-rate 1500`, seed 691339008) broke `posts-once-in-order` once. A plain WebSocket heard a message that did not parse, 76 ms after it had begun to close.
We first suspected a reused buffer in a node.

**Cause.** It was the recorder's. The WebSocket library's `Close` reads the connection, beside whoever else does, and can discard a payload whose header the other reader has taken.
Usually it then reaches the node's close, and both fail. But if a ping comes first, it cannot send the pong, and gives up as if all were well. The other reader then takes the next frames for its payload.
That socket closed 30.003 s after it had opened, and a node pings a silent one every 15 s. Against a server that sends just those frames, 13 of 8,000 closes heard bytes that were no message.

Berth's Go client has only one reader at a time, and nodes use another library.

**Fix.** The recorder writes its own close, and its one reader waits for the echo, for 5 s as before. No check has changed. The record now also has the messages that cross a close, which were mostly discarded unjudged.

**Test.** `TestAClosingSocketHearsOnlyWhatWasSent`, in `audit`, failed before.
