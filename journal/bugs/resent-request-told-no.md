# A request that a browser sent twice was told "no"

**How it showed.** A browser [sends a request again by itself](resent-read-writes-later.md) if a used connection breaks with no answer. Chromium 156 does:
a small server read a POST and dropped its connection, the same POST came on a new one, and `fetch` gave the page only the second answer.

- If that was a refusal, as for overload, it said `"no"`, though the first copy had taken effect or might yet. That held for calls, streams, creates, destroys, moves and reschedules.
- If the actor was destroyed between the two, the second got `stale_actor` and `"no"`. The TypeScript client then went on to the key's next actor, so the call took effect on both.

**Cause.** The two copies are the same bytes. The second may reach another node, or one that has restarted, and a refusal leaves no record. So neither the node nor the page can tell that there was a first.

**Fix.** Outside Node.js the client takes every request that it sends for several.

- Once a request that changes something has been sent, its error says `"maybe"`, unless it has `ends_doubt`. That is applied to the final error, so its code, the retries and their budget are as before.
  No code is exempt: a handler can throw `bad_request`, a token can expire between two copies, and a deploy can remove a method.
- It never leaves an actor to which it has sent the request. It finds the ID anew for each request, or the first call after every destroy would fail.

The console has its own code for requests, and had both this bug and the earlier one. It now says of any change that failed that it may have taken effect, and marks its calls as repeats. Its changes were pinned already.

**What is left.** A stream's handler could start twice, which [has since been fixed](resent-stream-starts-twice.md). A proxy that resends does the same harm to a client on Node.js, or to any user of the HTTP API, and none of them can know of it.
The guarantees now assume that proxies do not, and the guide to load balancers says so.

**Tests.** `sdk/typescript/test/resent-request.test.ts`, which plays the browser's part, and two checks in `test/e2e/browser/console.test.js`.

**Cost.** All of it is outside Node.js, so in browsers and edge runtimes.

- Nearly every error of a request that was sent is in doubt, even a handler's own.
- A request with no pin takes one more trip, to a node of the client's datacenter. With `create: false`, and for a destroy, move or reschedule, that is a consistent lookup, which also goes to the actor's home.
- A request whose actor is destroyed between that lookup and its arrival fails with `stale_actor`, where it went on to the next actor.

The test that replaced the expected failure was checked independently. It is stricter: it keeps the case of overload, and requires the code and `"maybe"` where anything but `"no"` passed.
