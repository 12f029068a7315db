# Sockets lost a message and did not say so

**The host's part.** A handler kept a connection, and sent on it from a timer after its actor had slept. The host logged the send as late, but had no generation
in which to close the socket, so that went on with a gap. So did one whose generation ended before it had saved the close.

Now the actor's present generation on that host posts the close. If there is none, the host calls the actor with the socket event `LOST_SEND`, which gateways take to wherever it is, and repeats that until the close is saved (`sdkcore/host/late.go`).
A gateway takes no other socket event from a host, and none from a client.

That left two gaps. An actor that woke on the same host ran the calls that had woken it ahead of the report: now its new generation posts the close first. A draining host ended with its reports unanswered: now it waits for them, within its grace, and logs an error if that ends first.
What no host can know in time is [still open](late-send-leaves-gap.md).

The tests are `TestALateSendClosesItsSocketThoughTheActorHasSlept` and its TypeScript twins, `internal/sdkcore/host/late_test.go`, `loss-reports.test.ts`, and the stories `kept` and `parting` of `TestConformance`, in which the actor has moved abroad.
"A send that is lost after its generation is reported until its close is saved", in both languages, used to wake the actor on the sender's host. It now wakes it on another, and demands the same. That replacement was checked independently.
The cost is one more kind of event in the host protocol. A late send now wakes its actor, so a forgotten interval that sends keeps it awake, and makes a drain take its whole grace.

**The client's part.** In TypeScript, `send(x); close()` on a socket that had not opened sent nothing, and reported a clean close. On an open socket it reported that before the node had answered.
A socket that has sent anything now waits for the node's answer to its close, and reports 1006 if there is none, or if messages were still waiting. `send` refuses a text that a node would take for a token.
The tests are in `scripted-node.test.ts`. The cost is that `closed` takes a round trip to the node.

A review found that a socket which was closed during an interruption still reported 1000, though a message had been lost with the connection. It now reports 1006 (`scripted-node.test.ts`). `test/e2e/cluster.test.ts` in the SDK checks the close against a real node.

The Go client still sent a text that a node takes for a token, and so never passes on. `Send` now refuses it too (`TestASocketRefusesATextThatANodeWouldTakeForAToken`).
