# A frozen reader keeps its stream, and so its actor

**This bug is open.** Found by an outside test of the clients. A process that read a stream with the TypeScript client was frozen. The handler ran for its remaining 59 s, and other calls to the actor failed meanwhile. The reference promises a cancel within 5 s.

**Cause.** That client reads streams over HTTP, which has no way back. The node tells the host each second that the caller is there, and the frozen process's kernel goes on taking short parts.

| Option | Why we did not take it |
|---|---|
| `TCP_USER_TIMEOUT` | It would see a caller that is cut off, but not a frozen one, nor any behind a proxy. It also ends a live caller that pauses with its window full. |
| A second request each second, to say that the caller lives | Behind a load balancer it reaches another node. |
| Signs of life in the request's body | Browsers and nginx send the whole body first. |
| Streams over a WebSocket, or the framed connection, with acknowledgements | This was built for Node.js, and undone: see below. |

**Streams in frames.** On Node.js a stream went over the connection that calls use, as the Go client's does, and its event loop sent each `Flow`. The frozen reader's actor was then free after 3.8 s. Our own runs on loopback, with up to 500 streams, showed no harm.
An outside test of the hosts and clients found three regressions in plain use, and another test a fourth, so it was undone.

- A reader that works for 2 ms on each short part takes a whole window without letting its event loop turn. It passed for frozen, and lost its stream.
- The windows of 30 streams on a link of 10 Mbit/s put the connection over 4 s behind. It closed, with its calls and streams.
- Some hundreds of fast streams closed their connection even on loopback, and so broke the quiet ones beside them. The Go client [can do the same](many-streams-close-their-connection.md).
- A reader that opened its stream again just after a revocation was told `unavailable`, and not that it had been revoked.

The next attempt needs a window for the whole connection, or a connection for each stream, and a reader that yields to its event loop.

Over HTTP/1.1 a frozen caller looks like a live one that reads nothing, whose stream may hold 256 KiB. Padding would fill its window sooner, and break both. HTTP/2 has a ping that only a running process answers, and nodes do not serve it.

**Test.** "a stream whose reader is frozen is cancelled", in `sdk/typescript/e2e/cluster.test.ts`, is expected to fail.
