# A TypeScript call whose token expired said that no node could be reached

**How it showed.** CI found it. "a host, a client and a socket outlast their tokens", in `cluster.test.ts`, once got the retryable `unavailable` after 10 s, where it expects `unauthenticated`.

**Cause.** The call was under way when its node closed the connection for the expired token. It was then in doubt, so it could not start again over HTTP, which is how the client learns why it is refused.
It waited for a connection until its deadline. The Go client already names the refusal in that case.

**Fix.** A request that ends as `unavailable` or `timeout`, while there is no connection and a node has answered 401, fails as `unauthenticated` (`framed/multiplexer.ts`). It still waits for a new token, and still says `"maybe"`.

**Test.** "a call that is under way when its token expires says so, and not that no node can be reached", in `framed.test.ts`, failed before with the same message.

The test in `cluster.test.ts` was also wrong in one respect. It took it that once one node has ended a socket for its token, every node has ended its connections, but [each does so within a second](tokens.md).
It now allows calls that begin within that second to succeed, and requires `unauthenticated` of the first that fails.
That was checked independently. It keeps all that the old test could rightly require. Neither measures from the token's expiry itself, so neither holds a node to exactly one second.

**Cost.** None.
