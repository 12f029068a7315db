# A stream that a browser sent twice could start twice

**How it showed.** It was left over from [resent-request-told-no](resent-request-told-no.md), whose author found it. If a connection breaks before any of the answer has come, a browser may send the request again by itself.
The first run was cancelled, and the second started afresh. The page got the parts of one run, and writes were saved once, but what the handler did outside Berth could be done twice.

**Cause.** The two copies are the same bytes, and a cancelled run leaves no record. The client cannot see or stop the second.

**Fix.** Outside Node.js the client first gets a *ticket* from the leader of the key's shard in its own datacenter, and sends that with every attempt at the stream.
A handler [starts only when its reader answers the opening](../streams.md#one-run-for-one-request), and a node now answers only after it has used the ticket up at that leader. The second copy, at whichever node, gets `stream_broken`.

The leader remembers used tickets in memory, for longer than they are good, and takes none that it did not give out. So whatever is forgotten leads to a refusal, and never to a second run.
A ticket is used only after the opening, so a refusal before that can still be retried. A caller's own repeat has a new ticket, and is a new run as before. Hosts are not changed.

| Option that lost | Why |
|---|---|
| Send the response's headers at the opening | They can be lost with the connection. |
| The host saves a record before the handler starts | It costs a commit, needs room on a full disk, and is lost with the actor's state. |
| The host gives out the ticket | An actor that is asleep again before the browser is back would refuse every stream. |
| The node gives out the ticket | Behind a load balancer, the stream goes to another node. |

**Tests.** "a stream's handler starts once, though a browser sends it twice", in `sdk/typescript/e2e/cluster.test.ts`, sends the second copy to another datacenter of a real cluster.
It replaces the expected failure of that name in `resent-request.test.ts`, which had no node between the client and the host. That file's stand-in for a browser now gives out tickets, and its last two tests cover the client's part.
`ticket_test.go` in `internal/shard` and `TestOnlyTheCopyThatUsesItsTicketStartsAHandler` in `internal/node/httpapi` have three mutants.

**Cost.** All of it is outside Node.js.

- A stream takes one more HTTP request, and one more round trip inside the datacenter. Each counts against its namespace's rate of requests.
- If that shard changes its leader between the ticket and the opening, the stream fails with `stream_broken` and `"maybe"`, though it has not started. While the shard has no leader, no stream starts.
- A leader keeps some 30 bytes for each such stream of its last 40 s of use.
- HTTP has one more route and one more header, which a page that uses the API by itself must send too. The protocol has one more operation.

**Attacked.** The audit's `browser 1` no longer breaks W6. A tester had Chromium, on a page of another origin and with narrowed tokens, resend 120 streams to the same datacenter or another: before, during and after the first copy's run. No handler started twice.
A stream that had finished [failed with `parts_lost`](resent-stream-loses-parts.md), which is fixed. 128,000 tickets used in 22 s took 3 MB of a node's heap, and 24,000 damaged ones harmed no node.
The test in `cluster.test.ts` saw only that no part came, so it now counts the handler's starts, as the expected failure did.
