# A hedged call over HTTP did not renew a refused token

Found by an outside test of all the promises.

**How it showed.** With tokens of 10 s and a frozen node, two calls of the TypeScript client failed with `unauthenticated` and `"maybe"`, though their source had a good token.

**The cause.** After 2 s of silence the client sends a copy to a second node, with the same token. That had expired by then. The refusal of one of two copies is a `"maybe"`, and the client asked for a new token only after a `"no"`.

**The fix.** It asks in both cases. If it gets another, an attempt in doubt ends as retryable, and is repeated as any other is: marked as a repeat, and only under a token of the same scope.
To send it again on the spot, as after a `"no"`, would have skipped both, and so could have made it take effect twice.

**The tests.** `hedged-token.test.ts`. Its first failed before, and the others show that the doubt is kept.

**The cost.** None.
