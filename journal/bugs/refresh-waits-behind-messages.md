# A socket's new token waited behind its messages

**How it showed.** Found by an outside test of the clients. A client that was 1,200 messages ahead sent its token 5 s early, and was closed with 4401.

**Cause.** The node stopped reading at about 500 unhandled messages, since each counts 4 KiB as a call.

**Fix.** It reads on, and parks up to 1 MiB more at their real size: about 10,000 small messages. Tokens and pings among them are dealt with at once. That memory is the namespace's, and none is taken while it is short. A token behind more than that still waits, as [a ping does](ping-waits-behind-messages.md). Keeping the socket open until the token has been reached lost: it would handle messages under one that has expired.

**Test.** `TestOnlyATokenOvertakesMessagesThatWaitForTheirActor`, and `TestAPingIsAnsweredWhileItsActorIsFarBehind`.
