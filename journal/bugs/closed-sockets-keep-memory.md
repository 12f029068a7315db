# Closed sockets kept memory that was not counted

**How it showed.** A token for one key opened 600 sockets, sent 2 MiB on each, and closed them. The node held 1,243 MiB on a budget of 512, and refused 94 of 97 calls of another namespace.

**Cause.** A socket's messages and its place among its caller's connections were given back when the client left. The gateway keeps both until the actor has taken the messages and the close, which can take 20 s or more.

**Fix.** The gateway says when it lets go: of each message that is handled, also after the close, of those that it gives up, and of the socket. Each stays charged until then, so closing a socket gains a caller nothing.
A connect that was refused, but may have reached its actor, counts in the same way until the actor has been told.

**Tests.** `TestAClosedSocketIsChargedUntilTheGatewayLetsGo` in `internal/node/httpapi`, and `TestAClientThatHasGoneIsToldWhatIsNoLongerKept` in `internal/gateway/sockets`. On a cluster, `TestClosedSocketsKeepToTheMemoryBudget`.
`TestMessagesThatWaitForTheirActorShareThatRoomToo` demanded that the client's leaving free the messages. It now demands that of their being dropped.

**Cost.** While an actor takes no closes, its closed sockets count against `connections` and `subject_connections`. So a caller that is near those limits, and reconnects during an outage, is refused sooner.
