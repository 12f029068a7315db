# A proxy that resends, and a clock that stops

**Fixed for a paused host, and otherwise open.** A reading of the documents found it among the guarantees' assumptions. It is what [resent-request-told-no](resent-request-told-no.md) left.

**A proxy that resends.** The first copy takes effect through one node, and its answer is lost. The second reaches a node that is cut off or overloaded, which says `"no"`.
That node has heard exactly what it would have heard if there had been no first copy, and so has the client. With no first copy, overload is promised to say `"no"`. So one of the two runs must get an answer that breaks a promise.
A browser's client says `"maybe"` to everything for this reason. A ticket for each request would cost a round trip, and the refusing node would still have to reach whoever knows that it was used.

**A machine that is paused with its clocks.** A host that resumes so has seen nothing that tells the pause from no pause. To be safe it would have to ask its home before each read's answer and each handler's start, and could still be paused just after. Saves are refused in any case.

**The test.** `TestARequestThatAProxyResendsIsNotToldNo` shows the first, and is expected to fail.

**A design exists for reads,** as a second reading found. If the home confirms the generation after the call has arrived, the answer was true during the call, so a later pause does no harm. That costs a round trip inside the datacenter for each read, and has not been built. The argument holds for a handler's start and its outside effects.

That design is larger than it looks. A home's leader leads by a lease too, and may share the paused machine, so it would have to ask a second replica for each read. Reads would then stop in every election, and a replicated one would have to ask its standby.

**The fix for a paused host needs no round trip for each read.** A read is stale only if its call was made after the actor had gone elsewhere, and so during or after the pause.
Such a call comes on a new connection, or bears a reading of its gateway's clock that lies far ahead of what the host expects. In either case the host sends a heartbeat,
and starts no call until it has a lease that was asked for since (`sdkcore/host/leaseage.go`, `transport/peerclock.go: watch`, and the same in TypeScript). A host that was replaced learns so from the answer.
The threshold is 50 ms, which is within a lease's margin for drift. A call that was made before the pause may still get the old answer, which was true while it was open.

Two variants were dropped on reading. Putting the process's clock forward would look like a pause to its peers, who would put theirs forward in turn. Letting the leases lapse would interrupt tasks that fail over, whenever a node restarts.

**Cost.** The first call on a new connection may wait a round trip, or 500 ms if the node drops the heartbeat as one too many. If its shard has no leader just then, the shard's calls on that host wait for the next, and do not use up the lease.
No message changes. The tests are `TestAHostWhoseClockStoodStillAsksForALeaseBeforeItReads` and `paused-machine.test.ts`. They move the node's clock: no virtual machine was paused.

**What stays.** A node that is paused: as a gateway beside its host, or as a leader with leases of its own. It hears a caller's request with no clock in it, so only the round trips above would do. An alarm or a task's step may also start on a paused host before it hears from a node.
