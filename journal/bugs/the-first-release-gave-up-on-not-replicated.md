# Clients and nodes of 0.1.0 took `not_replicated` for final

**How it showed.** In the audit of promises (`upgradefailover 0 go`, seed 1285200000), 299 calls to a replicated kind failed as not retryable. An old node answered them with status 500.

**Cause.** Whether an error may be retried follows from its code, and 0.1.0 does not know that one. It cannot ask for a replicated call, so it seemed never to get it. But a kind can ask for all its callers.

**Fix.** A connection that has agreed on protocol 7 sends `unavailable` in its place, with the same detail and doubt.

**Test.** `TestTheFirstReleaseGetsACodeThatItKnowsToBeRetryable`.
