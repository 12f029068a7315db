# A connection that was kept had its first attachment for ever

**How it showed.** An outside test that built a product from the documents found it, in TypeScript. A kind with `boundSockets` kept its connections, as it may. A client moved to another page, and went on getting the shapes of the first.

**Cause.** The connection read through the draft of its connect, as in [kept-context-reads-the-past](kept-context-reads-the-past.md). Once it was closing or gone, it fell back on the attachment with which that object had been made.

**Fix.** That page's rule. The attachment of a connection that is closing is read from its entry, and the close hands the last one to every object that stands for the connection (`LiveSockets.partingOf`).

**What lost.** To throw for a connection that has gone. A library may look at its sessions for some time after a close.

**Tests.** `kept.test.ts`.

**Cost.** An awake actor keeps one small object for each open connection that a handler has seen.
