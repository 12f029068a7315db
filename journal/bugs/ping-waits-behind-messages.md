# A client's ping waits behind its own messages

**This bug is open.** A client sent 1,500 small messages to an actor that took 0.1 s for each, and then a ping. It had no pong after 75 s. The socket stayed open and lost nothing, but a client that times its pings would have dropped it.

**Cause.** A node stops reading a socket while 2 MiB wait for the actor, and [1 MiB more are parked](refresh-waits-behind-messages.md). That is about 10,000 small messages, so it now takes more than that client sent, and fewer if the namespace is short of memory.
It is what slows a fast sender. A ping is in the same TCP stream, so the node cannot see it before it has read all that came first.

| Option | Why we did not take it |
|---|---|
| Read yet further ahead | Any bound can be reached, and without one a client could fill the node. |
| Close a socket that is so far ahead | A client that sends its offline edits in one burst works today, and would then fail. |
| Send pongs that nobody asked for while the node does not read | RFC 6455 allows it, and it would satisfy clients that take any pong. Those that match a pong to its ping would still give up, and those that time it would get a false figure. |

The node's [heartbeats](../socket-failures.md) go the other way, and do not wait for the reader.

**Test.** `TestAPingIsAnsweredBehindMoreThanANodeReadsAhead` is expected to fail.
