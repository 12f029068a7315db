# A WebSocket message that was cut short passed for a whole one

**How it showed.** A tester of the clients found it on separate processes, with no fault. A page sent messages of 900,000 bytes and navigated away. Four of 20 actors, and then eight of 20, handled and saved a last message that was only a beginning of one.
A browser sends a large message in fragments, so its connection usually ends between two. The Go client had the same bug, for a node that died while it wrote.

**Cause.** The WebSocket library takes any error that wraps `io.EOF` for the end of the message, even the connection's own.

**Fix.** The connection beneath the library never returns `io.EOF` (`wire.SocketConn`), in the node and in the Go client. The socket ends with 1006, and the part is dropped.
The tester's script, which cuts a connection between fragments and at seven places in one frame, then gave the actor only the whole messages.

**Tests.** `TestAMessageThatIsCutShortIsNotPassedOn` in `internal/httpapi`, and `TestAMessageThatIsCutShortIsNotReceived` in `client`. The mutants are `httpapi_passes_on_part_of_a_message` and `client_receives_part_of_a_message`.

**Cost.** None.

**A test that hung by chance.** The node of `TestCloseWaitsForTheNodesAnswerAndReportsIt` read 15 bytes straight from a connection, though `net/http` may have taken the first into its buffer. It now reads through that buffer, and demands the same.
