# A large message hid a dead node from the TypeScript client

**How it showed.** Found by an outside test of the clients. A node froze during a message of 24 MiB, and a minute later the socket still seemed open.

**Cause.** A WebSocket shows nothing of a message until it is whole, so the client allowed for the slowest link: 52 minutes.

**Fix.** The client offers the subprotocol `berth.pieces`, and a node then sends it long messages as several of 32 KiB. Counting the connection's bytes would have worked only with the package `ws`. An older node or client goes on as before. It costs a write for each piece, and one copy in the client.

**Test.** `TestALongMessageComesInPiecesToAClientThatTakesThem`, and `pieces.test.ts`.
