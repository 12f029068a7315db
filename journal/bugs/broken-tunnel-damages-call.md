# A connection that broke could run a call with a damaged body, and then run it again

**How it showed.** A tester of the clients found it on separate processes. A proxy ended the Node.js client's connections at random bytes, and changed none. In 12,969 such breaks, four calls were saved with garbage at the end of their bodies, and saved again by the client's retry.
With a counter, 929,328 adds succeeded and the counts came to 929,333. Breaks between WebSocket messages did no harm.

**Cause.** When a read fails within a WebSocket frame, the library returns the bytes that it has with the error, and has not unmasked them. `/v1/frames` decoded those.
If a request ended among them and still parsed, it ran, with its idempotency key lost or changed.

**Fix.** The tunnel drops whatever comes with an error (`node/httpapi/frames.go`). The same script then had 12,907 breaks in 273,120 calls, and none was damaged.

**Test.** `TestATunnelThatBreaksPassesOnNoMaskedBytes` in `internal/node/httpapi`. The mutant is `httpapi_tunnels_masked_bytes`.

**Cost.** None.

**Attacked.** A reviewing model's proxies ended 936 connections at random bytes, in both directions, with a FIN or a reset. Each of 31,848 calls got its own body back, and the actors counted exactly that many.
Another read why this route needs no `wire.SocketConn`. A failed `payForWaste` returns `io.EOF` while TLS may still hold the rest of a frame, and the WebSocket library takes that for a message's end.
But it reads through an `io.MultiReader`, which reads no more after an `io.EOF`, so the rest is never parsed as a frame. Bytes that come with the error are dropped. That was not tried on a cluster.
