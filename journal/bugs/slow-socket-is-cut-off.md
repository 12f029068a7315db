# A slow WebSocket client was cut off after 5 s, where 30 are promised

**How it showed.** An actor sent 15 messages of 100 kB and closed with 4000. A client that read at 1 Mbit/s and acknowledged each got 7, and then a reset.
The TypeScript client reported the retryable 1006, so the actor's last word was lost. A client that sent nothing got everything, which is why no test had seen it.

**Cause.** coder/websocket waits 5 s for the answer to a close, and then closes TCP. The messages were still in the kernel's buffer. The client's next acknowledgement met a closed socket, and the reset discarded them.

The library has more limits of its own, none of which can be set:

| It gives 5 s to | What happened on a slow link |
|---|---|
| the answer to a close | The above. |
| the write of a close, or of its echo | With the kernel's buffer full, the close was never sent. |
| the write of a pong, and its wait behind a message | A client that pinged during a slow download was dropped. So was the Go client, if the node pinged it during a slow upload. |
| the write of a ping | The node dropped a client whose buffer had just filled. |

**Options.**

1. *Linger beneath the library:* make its `Close` of the connection wait. That mends the first two rows. For pongs the library has already ended the socket by then.
2. *Write control frames round the library.* The Go client did so for its close, and the node already parsed frames beneath the library in order to delay an echo. More of that on the node would leave little for the library to do.
3. *A library that leaves waiting to its caller.* gorilla/websocket takes a deadline for each control frame, and calls a handler for a close.

The node took the third. That deleted its own parser of frames and the connection that held a close back, about 120 lines. Every wait is now bounded by Berth's own two timers: 30 s from a close, and 30 s from a ping.
After writing a close, the node reads and discards until the client answers. That also covers its refusals of a message (1007, 1009, 1013), which used to overtake the actor's messages and could be lost to the same reset.
A close whose reason is not UTF-8 now fails the connection, as RFC 6455 asks.

The Go client took the second, for pongs as for its close (`client/controls.go`). It needs the other library's contexts, and its way of reading a long refusal. Tests and the audit keep that library too, so they check the node with another implementation.

**A wrong guess.** I expected gorilla/websocket to make `wire.SocketConn` needless, since it reports a connection that ends within a frame. It does not if the last bytes of a fragment come together with `io.EOF`, as they can from TLS: the part passes for the whole.
The test that we wrote to confirm our guess failed, and failed again when the wrapper was only in the buffered reader, which the library resets.

**Tests.** `TestASlowClientGetsItsLastMessagesAndItsClose`, `TestANodeThatHasSentItsCloseWaitsForTheAnswer`, `TestAMessageWhoseConnectionEndsWithAFragmentIsNotPassedOn` and `TestAPingThatFindsTheClientStuckInASendDoesNotEndItsSocket`.

Three older checks changed with the design. The test of the deleted parser went. So did the mutant that passed on masked bytes, since this library unmasks whatever it returns; its test stays.
A client that sends one byte of a close is now dropped for not answering a ping, so that test lets one ping through and still forbids a close.

**Attacked.** `TestNoClientHoldsASocketThatItDoesNotServe` has nine clients that do not read, talk on after a close or break the protocol. Each is dropped in time, and leaves no goroutine.
The ping above is now demanded of the one case that needs it, and forbidden in the other.
An echo through the tunnel over loopback took 19 to 22 µs for 100 bytes, against 25 before, and 57 to 70 µs for 20 KB, against 64 to 66, in three alternating runs on a busy machine.
