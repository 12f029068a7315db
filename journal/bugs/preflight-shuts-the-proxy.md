# Three preflights with no token took a datacenter away from its proxy

**How it showed.** Found by an outside test of the clients. Behind `deploy/nginx/berth.conf`, three `OPTIONS` requests with 5,000 bytes of `Access-Control-Request-Headers` made the proxy answer 502 to everybody for 10 s.

**Cause.** A node repeated that header in its answer, whatever its length. nginx takes over 4 KiB of headers for a failure of the node, and by default shuts a node out for 10 s after one failure.

**Fix.** Both halves. A node repeats no header of over 1 KiB, which also covers `Origin`. And the proxy no longer shuts any node out: see [the roll](roll-shuts-the-proxy.md).
Larger buffers in nginx alone would have left every other way to fail one request, such as a closed connection, as a way to fail them all.

**Cost.** A preflight that lists over 1 KiB of headers is refused as `too_large`.

**Tests.** `TestAStrangerCannotMakeAResponsesHeadersLong`, and `TestBehindAProxy`, in which requests that a node leaves unanswered harm no other.
