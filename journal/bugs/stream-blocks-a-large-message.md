# A stream held up a large message until its socket closed

**How it showed.** Found by an outside test of the clients. A greeting of 4 MiB, followed by a stream of 25 s, closed the socket with 1013.

**Cause.** A request for a piece needs no handler, but waited for the actor's turn.

**Fix.** Both hosts answer it at once while a handler runs, if they have a lease. The post was saved before any gateway heard of it. It costs nothing.

**Test.** "A download waits for no handler", in `test/transcripts/large.txt`.
