# An actor's clean close followed messages that had been withheld

**How it showed.** A tester of the clients found it on separate processes, with no fault. An actor sent 70 messages and closed with 1000. The client read slowly, and its token expired meanwhile. It got 43 of them, and then the close with 1000.

**Cause.** A node writes no message to a client whose token has lapsed, or which an operator has stopped. It dropped those and went on to the close in its queue. The actor's was there first, so the node's own was never added.

**Fix.** At the first message that it withholds, the node writes the close for the lapse, and nothing else (`node/httpapi/socket.go: write`). The same script then got 43 messages and 4401.

**Test.** `TestAnActorsCloseDoesNotFollowMessagesThatWereWithheld` in `internal/node/httpapi`. The mutant is `httpapi_closes_cleanly_after_withholding`.

**Cost.** None.

**Attacked.** A reviewing model's slow clients had messages withheld by an expiry or a revocation. Some then sent a new token, or a close of their own with 1000. Each that missed a message got 4401 or 4403.
