# A client's own retry saved a call twice when its token changed subject

**How it showed.** A tester of the clients had 20 callers add to a counter while the token's source went on to a token with another subject. With no fault, 1,225 calls succeeded, none failed, and the count was 1,245.
A token that kept its subject but was no longer narrowed did the same. Both SDKs had it.

**Cause.** A node closes a connection that is given such a token, which leaves each request in flight in doubt. The client connected with the new token and repeated them.
But [idempotency keys are scoped](../idempotency-keys.md) by the subject and by whether the token is narrowed, so the repeat found no receipt. Fences, outcome queries and the tokens of changes were missed alike, and so was a retry over HTTP.

**Fix.** A client reads the scope from each token (`bearer.KeyScope`, and `keyScope` in TypeScript). Once a request with an idempotency key is in doubt, it is sent only in the scope of the attempt that left it so.
If no connection has that scope and the last token has another, it fails with `unauthenticated` and `"maybe"`. That code is not retryable, since the caller's own repeat would be a new request too.
In a browser this holds from the first attempt, because one that was refused may have had a copy that took effect. The nodes are unchanged, so no subject can reach another's receipts.

Leaving the SDK's own keys unscoped lost. The SDKs also retry under keys that the caller chose, and a subject that learned one of a client's keys could work out the next.

**Tests.** `TestARequestInDoubtIsNotRepeatedUnderAnotherSubjectsKeys`, `TestAClientKnowsWhichTokensShareKeys` and `token-scope.test.ts`. The mutant is `client_repeats_under_another_subject`.

**Attacked** by another tester of the clients, who found nothing. In the first case, in both SDKs, the count now exceeds the successes by the 20 calls that failed in doubt.
With tokens that went round three scopes behind a proxy that cut answers, none of 12,000 TypeScript calls was saved twice, framed or over HTTP. A browser was not tried.
The Go tests' fake gateway had come to ignore every `Refresh`. It now does so only in a test that gives its client tokens.

**Cost.** The calls and changes that are in flight at such a change of token now fail in doubt. A token that keeps its subject, and stays narrowed or not, costs nothing.

The fake gateway's refusal of a Refresh from a client with no tokens was checked independently. It only adds a way for a test to fail.
