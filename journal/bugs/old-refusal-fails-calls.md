# A refusal of an old token failed calls after a good one had come

**How it showed.** A tester of tokens saw that TypeScript's dialers wait up to 30 s after a refusal. On a real cluster, calls were under way when their token expired, and its source recovered 2 s before their deadline. 17 of 20 failed with `unauthenticated`.
Go dials twice a second, and had no such wait. But a check of it found that a client whose nodes went down after refusing it kept saying `unauthenticated`, though it had a good token by then.

**Cause.** Both clients took a refusal to hold for longer than they had reason to. In TypeScript a new request goes over HTTP meanwhile, but one in doubt cannot, and nothing woke the dialers for it.
[A node's welcome](expired-token-looks-unreachable.md) did not wake them either, so there was no other node to fail over to.

**Fix.** In TypeScript, a URL that was refused is dialled again within half a second while a request has no usable connection, and once after each welcome (`Pool.hurry`).
In Go, a refusal is forgotten when its node's next dial fails for another reason, as it already was in TypeScript.

**Tests.** "a call in doubt does not wait out the backoff from a refusal that no longer holds" and "once a node has taken the token, those that refused it are dialled again", in `framed.test.ts`, and `TestARefusalIsForgottenOnceItsNodeIsDown`.
All 20 calls of the first case now succeed, and the Go client says `unavailable`.

**Cost.** A refused TypeScript client dials each node two to four times a second while it has a request in doubt, as Go always does.

**Attacked.** On a real cluster, a reviewing model's TypeScript sources went on returning an expired token, and then a good one. The next call succeeded and was saved once, over frames and over HTTP. The change to Go was only read.
