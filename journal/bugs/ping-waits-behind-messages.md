# A client's ping waits behind its own messages

**Partly fixed.** A client sent 1,500 small messages to an actor that took 0.1 s for each, and then a ping. It had no pong after 75 s. The socket stayed open and lost nothing, but a client that times its pings would have dropped it.

**Cause.** A node stops reading a socket while 2 MiB wait for the actor, and [1 MiB more are parked](refresh-waits-behind-messages.md). That is about 10,000 small messages, so it now takes more than that client sent, and fewer if the namespace is short of memory.
It is what slows a fast sender. A ping is in the same TCP stream, so the node cannot see it before it has read all that came first.

| Option | Why we did not take it |
|---|---|
| Read yet further ahead | Any bound can be reached, and without one a client could fill the node. |
| Close a socket that is so far ahead | A client that sends its offline edits in one burst works today, and would then fail. |

**Fix.** While its reader waits for the actor, a node sends an empty pong every 3 s, as RFC 6455 allows (`httpapi/pongs.go`). That keeps any client that takes any pong, or whose pings are empty.
It costs two bytes each time, and a client that times its pings then gets a figure that is too low. One that matches a payload still gives up, and a new token still waits.

The node's [heartbeats](../socket-failures.md) go the other way, and do not wait for the reader.

**Tests.** `TestAPingIsAnsweredBehindMoreThanANodeReadsAhead` shows the fix. `TestAPingGetsItsOwnPayloadBackBehindMoreThanANodeReadsAhead` is expected to fail.
