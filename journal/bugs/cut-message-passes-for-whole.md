# A WebSocket message that was cut short passed for a whole one

**How it showed.** A tester of the clients found it on separate processes, with no fault. A page sent messages of 900,000 bytes and navigated away. Four of 20 actors, and then eight of 20, handled and saved a last message that was only a beginning of one.
A browser sends a large message in fragments, so its connection usually ends between two. The Go client had the same bug, for a node that died while it wrote.

**Cause.** The WebSocket library takes any error that wraps `io.EOF` for the end of the message, even the connection's own.

**Fix.** The connection beneath the library never returns `io.EOF` (`wire.SocketConn`), in the node and in the Go client. The socket ends with 1006, and the part is dropped.
The tester's script, which cuts a connection between fragments and at seven places in one frame, then gave the actor only the whole messages.

**Tests.** `TestAMessageThatIsCutShortIsNotPassedOn` in `internal/node/httpapi`, and `TestAMessageThatIsCutShortIsNotReceived` in `client`. The mutants are `httpapi_passes_on_part_of_a_message` and `client_receives_part_of_a_message`.

**Cost.** None.

**A test that hung by chance.** The node of `TestCloseWaitsForTheNodesAnswerAndReportsIt` read 15 bytes straight from a connection, though `net/http` may have taken the first into its buffer. It now reads through that buffer, and demands the same.

**Attacked.** A reviewing model ended a client's connection at each of 196 bytes of two messages, one of them in fragments around a ping: with a FIN, with a reset, and straight after the request. The actor got only whole messages, and 1006 unless the close was whole too.
The TypeScript client got no part of a message, and no clean close, when the node's side was cut at each byte in Chromium and with Node.js's own WebSocket, or at every third with `ws`.
Cut request bodies, streamed replies, backups and files to restore never passed for whole. [A browser's cut reply did](cut-headers-pass-for-reply.md). The changed test still catches its mutant, `client_closes_without_the_nodes_answer`.
