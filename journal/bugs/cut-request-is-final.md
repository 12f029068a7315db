# A request that was cut short was refused for good

**How it showed.** A tester of the clients put a TCP proxy that stalls and breaks connections before a node. In two runs, 18 valid calls and streams failed with `bad_request`, and were not retried.
It took a stall within a header until the 10 s for headers were up, or a connection that ended within the headers or the body while the way back still worked.

**Cause.** `net/http` drops the error of a read that ends within a line, and refuses the half line as malformed. The node passed that on. [An earlier fix](stalled-body-is-final.md) covered only a body that stalled.

**Fix.** The connection notes that a read has failed (`node/httpapi/server.go: cutShort`). A request that then cannot be parsed or read gets `timeout` or `unavailable`: retryable, and not executed. That replaces the rule for stalled bodies,
and also serves the connects of Go's sockets. The tester's script then got 504 or 503 each time.

The TypeScript client had a sibling: it took a proxy's 408, for a request that stalled on its way there, for `bad_request`. That is now `unavailable`.

**Tests.** `TestARequestThatIsCutShortIsRefusedAsRetryable`, in `internal/node/httpapi`, ends and stalls a plain and a chunked call at every byte. Its control is `TestAMalformedRequestIsNotTakenForOneThatWasCutShort`.
The mutant is `httpapi_calls_a_cut_head_bad`. In TypeScript, "a call is repeated if a proxy tires of waiting for it".

**Cost.** A caller whose `Content-Length` is too large, and who then closes its side, is told to retry. So may be one whose malformed request arrives together with the end of its TLS connection.
