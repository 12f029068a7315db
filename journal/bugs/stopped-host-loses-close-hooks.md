# A host that an operator was stopping saved the failures that this caused

**How it showed.** A tester of the core had 16 sockets each send 20 messages a second. The hooks for messages and for closing each called another actor, and returned its error.
In 7 of 8 suspensions of 3 s, sockets closed with 1011 and not 4403, and 106 of 128 close hooks were lost for good. Revoking one of two hosts' subjects did the same to the sockets of clients that nobody had revoked.

**The cause.** A node refused a host's calls as soon as it had the record, with a final code that reached the handler. But it dismissed the host only at the next heartbeat or sweep, up to 0.5 s later.
Meanwhile it took the host's Saves and replies, so those failures counted as the handlers' own.

**The fix.** A node that would refuse a host's request with `namespace_suspended` or `subject_revoked` dismisses the host, and sends no reply (`node/access.go: allows`). Neither SDK changes.

- A handler can call only its own namespace, so such a refusal is always about its host. No gateway or other node gives a call those codes.
- A handler's calls and its Saves go to the same node, its shard's leader. Once that has heard, nothing is saved, whatever the other nodes know. Until then, the calls succeed.
- A node that is not current answers `unavailable`, which the host retries, and drops its Saves.
- A token that has expired, or whose key is withdrawn, refuses no single request. A sweep ends its connection.

**What is left.** The handler waits as on any lost connection. A host that is kept out for over 3 s loses its session, so nothing that it did meanwhile is saved, and its hooks run again.
One that is let back in sooner keeps its session, and repeats the call 3 s after it was sent. A socket's hook whose time limit ends before that repeat is answered is run again: see [short-block-loses-close-hooks](short-block-loses-close-hooks.md).
A handler that calls through a client of its own gets the refusal, as any client does.

**Test.** `TestAStoppedHostIsDismissedAndNotAnswered`, with a mutant.

**Cost.** A caller whose handler was calling another actor waits for it to run elsewhere, or fails with `"maybe"`, where it got `actor_error` at once. No format changes.
