# A TypeScript call waited for its token past its deadline

**How it showed.** By reading the client's retries over HTTP. With a token's function that took 3 s, a call with a timeout of 1 s ended only after those 3 s, and was then sent. Its signal was not heard meanwhile.
While the function hung, calls waited 5 s for it though the last token was still good. Calls that one failure of the function ended all got the same error object, with the last one's `actorId`.

**Cause.** `Nodes.send` awaited the token before it set any timer, and all who waited shared one promise.

**Fix.** `Tokens.getWithin` waits no longer than the request has left, or half of that if there is a last token to use. It heeds the signal, and gives each caller an error of its own.
Over frames, and in Go, a request never waits for a token itself, so its deadline held.

**Tests.** The four of `sdk/typescript/test/slow-token.test.ts`.

**Cost.** None.

**Found in review.** If the last token had expired, a call failed as `unauthenticated`, which is final, after three quarters of its time, though the function would have answered within the rest.
After the refusal it again waited only half of what was left, and then settled for the token that had just been refused. It now waits until its deadline, and then fails with `timeout` and `"no"`.
The two cases of "a call whose token is refused waits until its deadline for the next" failed before. The cost is that such a call fails later if the function hangs. Go's dials already wait for the source once a token has been refused.

A tester tried that against a real node, over HTTP and over frames, with a refused token and sources that take 0.9 to 6 s, hang or throw. No `"no"` was wrong, and no call counted twice.
The wait has two limits that the paragraph above leaves out. A source that took over 5 s counted as failed, which [has since been fixed](slow-token-looks-refused.md). And a token that is refused within 250 ms of its arrival fails its call at once.
The change to the test's stand-in node was checked independently: it refuses only the token of the two new cases, and both of those fail without the fix.
