# A stream that a browser sent twice failed for good

**How it showed.** The audit of promises found it (E4, in `browser 1`), and it was still there, 12 times in a run, once [streams had tickets](resent-stream-starts-twice.md). Chromium showed it too, behind a proxy that dropped the answer.
If a stream had finished and written when its connection broke, the browser sent it again, and the page's first and only request failed with `parts_lost`, which is not retryable.

**Cause.** The second copy found the first one's receipt, and so looked like the caller's own repeat. It never opened, so nobody looked at its ticket.

**Fix.** A node uses the ticket before it says `parts_lost`. If another copy has used it, the answer is `stream_broken` with `"maybe"`, as for any stream whose connection breaks.
A page's own repeat has a new ticket, and still gets `parts_lost`. The client could not have made this change by itself: if the page chose the idempotency key, it cannot tell the two apart.

**Tests.** `TestAStreamIsBrokenIfAnotherCopyHadItsParts` in `internal/node/httpapi`, with a mutant, and "a stream that a browser sends again after it has finished" in `sdk/typescript/e2e/cluster.test.ts`.
`browser 1` now passes, and so does the case in Chromium.

**Cost.** With a ticket, `parts_lost` takes one more round trip inside the datacenter.

**Reviewed.** A tester read the fix, and found nothing. If the ticket cannot be checked, a page's own repeat gets a retryable error with `"maybe"`, and its next gets `parts_lost`. The older test of a resent stream keeps every assertion, and has one more.
