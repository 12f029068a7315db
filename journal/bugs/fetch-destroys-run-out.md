# Over HTTP, a key that the SDK made up passed for the caller's

**How it showed.** Found by an outside test of the clients. With no idempotency key, the TypeScript client's 129th destroy of one key was refused for 11 minutes. Its replies were also [kept twenty times too long](sleepers-keep-receipts.md), and its move to the present home restarted the actor.

**Cause.** The client needs a key for its own retries, and HTTP had no way to say whose it was.

**Fix.** The header `Berth-Repeats: soon`, which the client and the console send. A destroy, move or reschedule is then treated as on a framed connection. Each attempt is pinned, so a late one cannot reach the key's next actor.

A call could not simply get a receipt of 30 s. Over HTTP a deadline starts at the node, so an attempt that a proxy or a cut link has held for a minute, or that a suspended browser repeats, would write again.
So only a reply of over 64 bytes expires after 30 s, and a mark refuses such an attempt for 10 minutes, with `"maybe"`.

**Cost.** One more receipt of about 35 bytes for such a call, and one more lookup for any with a kept receipt. An older node or host ignores the header and the field, and keeps the whole reply.
An older host does not know the mark, so it would run an attempt that comes over 30 s late to an actor which it has just taken from a newer one.

**Tests.** `TestRequests`, "the client says when it has chosen the idempotency key" in `client.test.ts`, and a story in `test/transcripts/calls.txt`.
