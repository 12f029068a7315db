# A frozen reader keeps its stream, and so its actor

**This bug is open.** Found by an outside test of the clients. A process that read a stream with the TypeScript client was frozen. The handler ran for its remaining 59 s, and other calls to the actor failed meanwhile. The reference promises a cancel within 5 s.

**Cause.** That client reads streams over HTTP, which has no way back. The node tells the host each second that the caller is there, and the frozen process's kernel goes on taking short parts.

| Option | Why we did not take it |
|---|---|
| `TCP_USER_TIMEOUT` | It would see a caller that is cut off, but not a frozen one, nor any behind a proxy. It also ends a live caller that pauses with its window full. |
| A second request each second, to say that the caller lives | Behind a load balancer it reaches another node. |
| Signs of life in the request's body | Browsers and nginx send the whole body first. |
| Streams over a WebSocket, or the framed connection, with acknowledgements | This is the fix, for the SDK. It is a new transport for calls, with its own flow control, tickets and doubts, and is yet to be built. |

No design can notice a frozen caller of plain HTTP.

**Test.** "a stream whose reader is frozen is cancelled", in `sdk/typescript/e2e/cluster.test.ts`, is expected to fail.
