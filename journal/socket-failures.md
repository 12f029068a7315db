# Failed messages, late sends and silent nodes
<!-- topic: What an actor can do, and how it is seen -->

Five ways in which a socket or an SDK told its user something false, or nothing at all.

## A message's failure is saved

A client got the close code 1011, and then the failed message and the two behind it were all saved. A failure changed nothing at the host, and the gateway repeats
a message that is slow to be answered. So a copy waited behind the handler that overran, and ran when that was given up on. It was reported for TypeScript, and Go did the same.
The simulator had been doing it all along, with no check to say so. With one, 5 of 628 seeds failed; after the fix, 0 of 1,500.

| Option | Outcome |
|---|---|
| The host remembers the failure in memory | The next generation does not, and a copy can reach it. |
| The gateway gives each message an idempotency key | Only a call that writes leaves a receipt, and every message would pay for one. |
| The gateway tells the client only after its `CLOSE` is saved | That stops later messages, but the copy may already have succeeded. |
| **The host saves the failure: it notes it in the connection's entry, and posts the close** | Chosen. It costs nothing until a message fails. |

Our first version marked the connection as `closing`, as an actor's own close does. That hid it from handlers before its close hook had run, and the audit's rule `connections-are-kept` caught it.

The close now also follows every earlier post, which the old one could overtake. A gateway no longer makes a 1011 itself. An error that it gets for a message, such as a failed hook for waking,
speaks for one attempt only, so it closes with 1012, which promises nothing. The price is that a failed message counts in the gateway's metrics as a call that succeeded,
and as the event "closed a socket whose message failed".

## Late sends and writes

A library that keeps its socket, or batches sends on a timer, lost messages while the socket stayed open. With tldraw's sync server a peer saw none of 20 edits.

| Option | Outcome |
|---|---|
| Throw, or panic | From a timer or a goroutine, that ends the host and all its actors. It also leaves the socket open. |
| Give the send to whichever handler is running | A timer may fire in an unrelated call, whose failure would lose the message silently again. |
| Save it as a call of its own | That is a background task, with no rule for its order or its failure. |
| **Log an error, and post a close with 1012** | Chosen. The close is numbered at once, so nothing sent later gets past the gap. |

A handler that is past its deadline and still running is not logged: its call has failed, and somebody has been told. A generation that has ended cannot save a close, so its sends are only logged.

A change to the typed state needs no call into the SDK. In TypeScript a late use of `c.state` is logged, and the state is frozen on return, so that a reference that was kept throws.
The host [logs that exception, and carries on](late-errors.md). A `Proxy` could log there, but it breaks `structuredClone` and comparisons of identity.
Go has neither means, and [compares a checksum later](late-errors.md#go).

## What JSON cannot keep

We refuse it, in the type and at run time. Saving a `Map` faithfully needs tags in the JSON, which Go hosts, the console and backups would all have to understand, and no tag restores an instance of a class.
These are microseconds to parse a state and encode it again, on Node.js 20:

| State | Before | With a replacer that does nothing | With a check of our own | That, and freezing |
|---|---|---|---|---|
| 22 bytes | 0.46 | 0.72 | 0.51 | 0.55 |
| 1 KB | 12.4 | 17.7 | 14.3 | 15.2 |
| 106 KB | 1,090 | 1,640 | 1,230 | 1,400 |

## A stream that ran twice

A node sends no headers until the first part, so that an early error has its HTTP status. The TypeScript client took a lost connection in that time as safe to retry.
It also retried a retryable error that came after the handler had started, which the documents did not admit. Sending the headers at the opening would still leave them
in flight while the handler starts. So the client retries only when it knows that the stream did not open, and a node marks an error after the opening with `stream_opened`.
A browser cannot tell a refused connection from a broken one, so there a stream to a dead node fails once, and the next goes elsewhere.

## A node that has vanished

| Option | Outcome |
|---|---|
| WebSocket pings | A browser can neither send nor see them. |
| Polling `/healthz` | Behind a load balancer another node answers, and a connection can die while its node lives. |
| The client sends a message for the node to answer | A node stops reading while the actor is behind, so backpressure would look like death. |
| **The node sends a heartbeat after 2 s of quiet, if the client asks** | Chosen. A busy socket pays nothing, and other clients see no change. |

Our first design would have dropped any client that needs over 6 s for one message, and again after each reconnect, since a browser shows nothing of a message until it is whole.
So a node announces the size of a large one. We did not measure what many idle sockets cost a node: it is one small write for each, every 2 s.
