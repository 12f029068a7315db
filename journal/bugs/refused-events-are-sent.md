# A caller that refused events got them

**How it showed.** Found by an outside review. A call with `Accept: text/event-stream;q=0` was answered as a stream.

**Cause.** The header was searched for a substring.

**Fix.** `goautoneg` parses it. That costs a few allocations for a call that has the header.

**Test.** `TestOnlyACallerThatAcceptsEventsGetsThem`.
