# A connection stayed open after a request of ambiguous length

**How it showed.** A node went on reading after a request with both `Content-Length` and `Transfer-Encoding`, and after one in HTTP/1.0 with `Transfer-Encoding`. RFC 9112, 6.1, says that it must close.
A proxy that goes by the other header sees the request end elsewhere, so a part of one caller's body could be served as a request, and its answer go to the proxy's next caller.

**Cause.** `net/http` picks one header, removes the other, and keeps the connection. No handler can see that there were two.

| Option | Verdict |
|---|---|
| Close after every request in chunks or in HTTP/1.0 | It is one line, but a client that always sends chunks would pay for a TLS handshake with each call. |
| Note it in our own parser of heads | That stops following a connection at its first request in chunks, so it would miss the second. To follow chunks would make it a second whole parser. |
| Search all that `net/http` is given for lines that start with either name | Chosen (`httpapi/ambiguous.go`). It needs no framing, and cannot miss. |

The search can be wrong the other way, if the name is in a body or in another request on that connection. The request is then answered as usual, with `Connection: close`.
Calls that are [served directly](../http-calls.md), and WebSockets, are not searched. We did not time the search.

**Test.** `TestNothingIsServedAfterARequestOfAmbiguousLength`. `FuzzWholeConnections` compares a node with `net/http` alone, and now does so up to such a close.
