# A TypeScript call whose token expired said that no node could be reached

**How it showed.** CI found it. "a host, a client and a socket outlast their tokens", in `cluster.test.ts`, once got the retryable `unavailable` after 10 s, where it expects `unauthenticated`.

**Cause.** The call was under way when its node closed the connection for the expired token. It was then in doubt, so it could not start again over HTTP, which is how the client learns why it is refused.
It waited for a connection until its deadline. The Go client already names the refusal in that case.

**Fix.** A request that ends as `unavailable` or `timeout`, while there is no connection and a node has answered 401, fails as `unauthenticated` (`framed/multiplexer.ts`). It still waits for a new token, and still says `"maybe"`.

**Test.** "a call that is under way when its token expires says so, and not that no node can be reached", in `framed.test.ts`, failed before with the same message.

The test in `cluster.test.ts` was also wrong in one respect. It took it that once one node has ended a socket for its token, every node has ended its connections, but [each does so within a second](../tokens.md).
It now allows calls that begin within that second to succeed, and requires `unauthenticated` of the first that fails.
That was checked independently. It keeps all that the old test could rightly require. Neither measures from the token's expiry itself, so neither holds a node to exactly one second. [It now does](sweep-takes-whole-second.md).

**An attack on the fix.** A tester of the clients found that it believed old refusals. After an outage of the token's source, and then the death of a node, up to 7 of 60 clients got `unauthenticated` with a good token.
Any node's welcome now clears them, as in Go ("a refusal of the token is forgotten once another node has taken one"). With that change, none of the 60 did.

**Cost.** None.
