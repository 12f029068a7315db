# A token's source that was slow gave a final `unauthenticated`

**How it showed.** A tester of tokens gave a TypeScript client a source that took 6 s. Once its token had expired, calls failed with `unauthenticated`, which is not retryable, though they had time left.
A check of Go found the same for any call whose deadline passed while the source was awaited, and for `Dial`.

**Cause.** TypeScript took 5 s of silence for a failure, and dropped the answer that came later, so such a source never gave a token. Both clients named the refusal of the last token while they were still waiting for the next.

**Fix.** Once the source has been silent for 250 ms, and until it returns or throws, a refusal of the token is not final (`Keeper.Awaited`, and `Tokens.awaited`). A request then ends as `timeout` or `unavailable`.
TypeScript still asks again after 5 s, but takes a late answer unless it has had a newer one. Go's `Dial` fails with `timeout`, and its error now says whether the code is retryable.
A source that fails, or returns a token that is refused, still gives `unauthenticated`. So does a request that ends within those first 250 ms.

**Tests.** The four cases of "a call waits past 5 s" in `slow-token.test.ts`, "a refusal of the token is not final while the next is awaited" in `framed.test.ts`,
`TestADialWhoseTokenDoesNotComeMayBeRetried`, and `TestARefusalIsNotFinalWhileTheNextTokenIsAwaited`, whose mutant is `client_takes_a_slow_token_for_a_refusal`.
On a real cluster, calls with the source that takes 6 s now succeed. With one that hangs they get a retryable error, in both SDKs.

**Cost.** If a source is slow and its tokens are also bad, some requests get a retryable error in place of `unauthenticated`.

**Attacked.** On a real cluster, a reviewing model's TypeScript sources took 6 s, threw late, or gave a bad token after a newer good one. Every call succeeded and was saved once, over frames and over HTTP.
A late answer with an expired token gives `unauthenticated` and `"no"`, even while the source is being asked again. The change to Go was only read.
