# Sockets lost a message and did not say so

**The host's part is open.** A handler keeps a connection, and sends on it from a timer after its actor has slept. The host logs the send as late, but has no generation
in which to close the socket, so that goes on with a gap. `TestALateSendClosesItsSocketThoughTheActorHasSlept` and its TypeScript twins are expected to fail. No fix has been tried yet.

**The client's part is fixed.** In TypeScript, `send(x); close()` on a socket that had not opened sent nothing, and reported a clean close. On an open socket it reported that before the node had answered.
A socket that has sent anything now waits for the node's answer to its close, and reports 1006 if there is none, or if messages were still waiting. `send` refuses a text that a node would take for a token.
The tests are in `scripted-node.test.ts`. The cost is that `closed` takes a round trip to the node.

A review found that a socket which was closed during an interruption still reported 1000, though a message had been lost with the connection. It now reports 1006 (`scripted-node.test.ts`). `e2e/cluster.test.ts` in the SDK checks the close against a real node.
