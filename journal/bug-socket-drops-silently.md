# Sockets lost a message and did not say so

**The host's part.** A handler kept a connection, and sent on it from a timer after its actor had slept. The host logged the send as late, but had no generation
in which to close the socket, so that went on with a gap. So did one whose generation ended before it had saved the close.

Now the actor's present generation on that host posts the close. If there is none, the host calls the actor with the socket event `LOST_SEND`, which gateways take to wherever it is, and repeats that until the close is saved (`host/late.go`).
A gateway takes no other socket event from a host, and none from a client. What another host sends in the meantime can arrive before the close: nothing can tell that host sooner.
A host that ends takes its reports with it, as it does its timers.

The tests are `TestALateSendClosesItsSocketThoughTheActorHasSlept` and its TypeScript twins, `internal/host/late_test.go`, `loss-reports.test.ts`, and the story `kept` of `TestConformance`, in which the actor has moved abroad and to the other language.
The cost is one more kind of event in the host protocol. A late send now wakes its actor, so a forgotten interval that sends keeps it awake.

**The client's part.** In TypeScript, `send(x); close()` on a socket that had not opened sent nothing, and reported a clean close. On an open socket it reported that before the node had answered.
A socket that has sent anything now waits for the node's answer to its close, and reports 1006 if there is none, or if messages were still waiting. `send` refuses a text that a node would take for a token.
The tests are in `scripted-node.test.ts`. The cost is that `closed` takes a round trip to the node.

A review found that a socket which was closed during an interruption still reported 1000, though a message had been lost with the connection. It now reports 1006 (`scripted-node.test.ts`). `e2e/cluster.test.ts` in the SDK checks the close against a real node.
