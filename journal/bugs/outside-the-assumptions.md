# A proxy that resends, and a clock that stops

**This bug is open.** A reading of the documents found it among the guarantees' assumptions. It is what [resent-request-told-no](resent-request-told-no.md) left.

**A proxy that resends.** The first copy takes effect through one node, and its answer is lost. The second reaches a node that is cut off or overloaded, which says `"no"`.
That node has heard exactly what it would have heard if there had been no first copy, and so has the client. With no first copy, overload is promised to say `"no"`. So one of the two runs must get an answer that breaks a promise.
A browser's client says `"maybe"` to everything for this reason. A ticket for each request would cost a round trip, and the refusing node would still have to reach whoever knows that it was used.

**A machine that is paused with its clocks.** A host that resumes so has seen nothing that tells the pause from no pause. To be safe it would have to ask its home before each read's answer and each handler's start, and could still be paused just after. Saves are refused in any case.

**The test.** `TestARequestThatAProxyResendsIsNotToldNo` shows the first, and is expected to fail.

**A design exists for reads,** as a second reading found. If the home confirms the generation after the call has arrived, the answer was true during the call, so a later pause does no harm. That costs a round trip inside the datacenter for each read, and has not been built. The argument holds for a handler's start and its outside effects.

That design is larger than it looks. A home's leader leads by a lease too, and may share the paused machine, so it would have to ask a second replica for each read. Reads would then stop in every election, and a replicated one would have to ask its standby.
**A design with no round trip covers less.** A host could remember each node's clock from one connection to the next, and drop its leases when a greeting shows that its own has fallen behind. Any call that was made after the pause follows such a greeting.
It misses a gateway that was paused with the host, and it has not been built either.
