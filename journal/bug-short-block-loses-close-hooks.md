# A host that lost touch with its leader for a moment lost close hooks

This bug is open.

**How it showed.** A tester of the fix for [stopped-host-loses-close-hooks](bug-stopped-host-loses-close-hooks.md) had 100 clients close their sockets, 7 ms apart. Each close hook called another actor, and then wrote.
An operator revoked the host's subject, and reinstated it 0.5 s later. With a limit of 2 s, up to 40 hooks were lost for good. With the default of 5 s, and 2.2 s of work before the call, 54 were, in both SDKs.
Freezing two of the home's three nodes for 5 or 8 s lost about 25. Hooks for messages closed their sockets with 1011 in the same way.

**The cause.** A handler's call that is sent as its host's connection ends is lost, and is repeated only after 3 s. One that has yet to be sent waits for a lease.
That wait used up the hook's time. The host took it for the hook's own overrun, which is final, and saved the connection's removal without the hook's writes.

**Test.** `TestACloseHooksWritesOutlastAShortLossOfItsLeader` in `internal/host`, which is expected to fail.
