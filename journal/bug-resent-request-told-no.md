# A request that a browser or proxy sent twice can be told "no"

This bug is open.

**How it shows.** A browser [sends a request again by itself](bug-resent-read-writes-later.md) if a used connection breaks with no answer, and some proxies do. The caller sees only the answer to the second copy.

- If that is refused, as for overload, it says `"no"`, though the first took effect or may yet. That holds for calls, creates, destroys, moves and reschedules.
- If the actor was destroyed between the two, the second gets `stale_actor` and `"no"`. The TypeScript client then goes on to the key's next actor, so the call may take effect on both.
- A stream's handler may start once for each copy. Its writes are saved once.
- Behind such a proxy, the client on Node.js says `Berth-Attempt: first` in both copies if it has to use HTTP. The first may then write after the second has only read.

**Cause.** The two copies are the same bytes. The second may reach another node, or one that has restarted, and a refusal leaves no record. So neither the node nor the page can tell that there was a first.

**What was tried.** Marking every call from a browser as a repeat made successes right. For errors, the only sound rule is that a client in a browser never says `"no"`, and never leaves an actor that it has tried.
Every error of a handler would then be in doubt, and each call would have to look its actor up first, or fail once after every destroy. That was not built.

**What to do.** Turn a proxy's retries off, except for a failure to connect. In a browser, where it matters, pin the handle with `id`, choose the idempotency key, and repeat a call that failed as retryable until it is answered.

**Test.** The second of `sdk/typescript/test/resent-request.test.ts`, which is expected to fail.
