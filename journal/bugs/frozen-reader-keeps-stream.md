# A frozen reader keeps its stream, and so its actor

**This bug is fixed on Node.js, and open over HTTP.** Found by an outside test of the clients. A process that read a stream with the TypeScript client was frozen. The handler ran for its remaining 59 s, and other calls to the actor failed meanwhile. The reference promises a cancel within 5 s.

**Cause.** That client read streams over HTTP, which has no way back. The node tells the host each second that the caller is there, and the frozen process's kernel goes on taking short parts.

| Option | Why we did not take it |
|---|---|
| `TCP_USER_TIMEOUT` | It would see a caller that is cut off, but not a frozen one, nor any behind a proxy. It also ends a live caller that pauses with its window full. |
| A second request each second, to say that the caller lives | Behind a load balancer it reaches another node. |
| Signs of life in the request's body | Browsers and nginx send the whole body first. |

**Fix.** On Node.js a stream goes over the framed connection that calls use, as the Go client's does (`framed/streams.ts`). Its event loop sends the `Flow` each second, so a frozen process falls silent. Nodes and the protocol are unchanged.
In the case above the actor was free after 3.8 s, and no other call failed.

Each row is one run on three busy cores, with every part checked. The same client made small calls meanwhile.

| Streams at once | Over HTTP | In frames |
|---|---|---|
| 500, of 50 short parts 0.1 s apart | 9.2 s; slowest call 3.4 s | 6.1 s; 28 ms |
| 1, of 50,000 short parts | 0.9 s | 0.8 s |
| 400, of 16 parts of 64 KB | 269 broke | None broke |

**Cost.** A reader whose event loop is blocked for 4 s is frozen, and loses its stream. So does one on a link that needs 4 s for a window. A stream that a revocation ends no longer says why.

**What stays.** A frozen caller of plain HTTP sends just what a live one does until its window is full, so no design can notice it sooner. The client in a browser could be mended with a framed connection of its own, which was not built.

**Tests.** `test/framed-stream.test.ts`. "a frozen reader over HTTP loses its stream", in `sdk/typescript/e2e/cluster.test.ts`, is expected to fail.
