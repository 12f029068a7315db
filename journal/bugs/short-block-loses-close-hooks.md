# A host that lost touch with its leader for a moment lost close hooks

**How it showed.** A tester of the fix for [stopped-host-loses-close-hooks](stopped-host-loses-close-hooks.md) had 100 clients close their sockets, 7 ms apart. Each close hook called another actor, and then wrote.
An operator revoked the host's subject, and reinstated it 0.5 s later. With a limit of 2 s, up to 40 hooks were lost for good. With the default of 5 s, and 2.2 s of work before the call, 54 were, in both SDKs.
Freezing two of the home's three nodes for 5 or 8 s lost about 25. Hooks for messages closed their sockets with 1011 in the same way.

**The cause.** A handler's call that is sent as its host's connection ends is lost, and is repeated only after 3 s. One that has yet to be sent waits for a lease.
That wait used up the hook's time. The host took it for the hook's own overrun, which is final, and saved the connection's removal without the hook's writes.

**The fix.** A hook for a message or a close is *held up* if it waits for another actor while its host is out of touch with the leader: their connection has ended, the lease has lapsed, or the term has changed (`sdkcore/host/outcall.go: pursue`).
If it then fails or overruns, it gets `timeout`, as after a pause. Nothing of that run is saved, and the gateway repeats the event. Both SDKs do this.

- The next run's calls have the same idempotency keys, so they take effect once.
- Each run is judged by itself, so a hook that hangs is found at fault in its first undisturbed run.
- A TypeScript handler that blocks its host lets the lease lapse, and would excuse itself in every run. So there a lapse counts only from its third tick.
- Calls, streams, alarms and the other hooks keep their errors. A caller hears of its failure, and an alarm is tried again anyway.

With the fix, the tester's script lost none of 100 hooks in each of 15 runs with a revocation or a freeze, across both SDKs. In the 7 that checked it, every hook and every inner call had taken effect once.
Three of those cases were run again with the old Go SDK, and lost 21, 54 and 26. TypeScript hooks that hung, with or without first blocking their host for 2.2 or 2.8 s, ran once.

**What is left.** Any other wait for an actor counts against the hook's limit, as P8 says: one for a target that is slow or out of reach, or for a leader that has fallen silent too recently for the lease to have lapsed.
A lost call is still repeated only after 3 s, so a hook for a destroy, which has 2 s, can fail by it. A hook that ignores its call's error and returns in time has succeeded.

**The attack on the fix.** Another tester sent 35,000 numbered messages to hooks that each called another actor twice, on both SDKs, through 20 revocations, kills and freezes. The Go host had the race detector on.
Hooks ran again 197 times. No message or inner call was lost, doubled or reordered, and no socket closed early. Afterwards, 72 hooks that failed or hung each ran once, so no host still took itself to be out of touch.
The fix had made one thing worse. A TypeScript hook whose call named a method of 17 MiB made the node hang up, and so excused itself in every run. That host now refuses such a call, with a test in `testing.test.ts`.
A short silence does still lose hooks: see [brief-silence-loses-close-hooks](brief-silence-loses-close-hooks.md). A revocation of 0.3 s cost 23 of 40 hooks for a destroy their calls in Go, and 24 in TypeScript, and the destroys succeeded.
The guarantees allow that, since each hook had its 2 s. The attack also found the older [blocking-hook-fails-for-ever](blocking-hook-fails-for-ever.md).

**Test.** `TestASocketsHookOutlastsAShortLossOfItsLeader`, with a mutant, and the two tests beside it. In TypeScript, `held-up.test.ts`.

**Cost.** A hook that is held up, and then fails for a reason of its own, runs once more. No format changes.
