# A TypeScript client saved a call twice if its token spelt a claim in another case

**How it showed.** A tester of tokens suspected it from the code. On a real cluster, a token's source went from `"Sub": "ann"` to `"Sub": "bob"` during a call. The call succeeded, and had been saved twice, in 5 trials of 5.

**Cause.** The node read claims as Go's JSON does, which ignores case and merges two objects of one name. The TypeScript client does neither. So it saw no subject in either token, and [repeated the call in another scope](new-subject-saves-twice.md).

**Fix.** A node refuses a token in which a claim that it uses, or a field of `berth`, is repeated or not in lower case (`auth.needExactNames`).
Ignoring such a claim lost: a token with `Sub` would have lost its subject without a word, and with it its own idempotency keys and its revocation.

**Test.** `TestClaimsThatCanBeReadInTwoWaysAreRefused`, with the mutant `auth_reads_claims_in_any_case`. The first case now fails with `unauthenticated` and `"no"`, and saves nothing.

**Cost.** Tokens that were spelt so no longer work. Berth never made any. The first check of a token reads its claims once more.

**Attacked.** A reviewing model sent a real node tokens whose names were repeated through escapes or with `null`, or spelt with the non-ASCII letters that Go folds to `s` and `k`. All were refused.
