# A call over HTTP failed in doubt at an actor that was destroyed before it began

**How it showed.** A tester of the clients called a key from Node.js with `fetch`. Another client destroyed its actor and created the next. Three seconds later the first client's node was paused, and it called the key again.
That failed with `stale_actor` and `"maybe"`, though two nodes and the new actor were healthy.

**Cause.** The client started with the ID that it remembered, however old. Once an attempt has gone unanswered a call never leaves its actor, and HTTP has no inquest to show that the actor had ended before.

**Fix.** Over HTTP the client finds the key's actor before every request that has no pin, as it already did in a browser. Only calls between actors, which hold an inquest, start with a remembered ID (`retry/pursue.ts: pinned`).
The tester's script then succeeded each time. The Go client, and Node.js without `fetch`, never had the bug in their calls.

A node could instead say in `stale_actor` how long ago the actor ended. That would cost no trip, but it changes the API and what a gateway answers. A routine lookup would be cheaper too, but it may itself be stale.

**Test.** "a call is not left in doubt by an actor that was destroyed before it began", in `test/client.test.ts`. "a client leaves a node that says that it is slow" now counts one more request.

**Cost.** On Node.js each stream, and each call over HTTP, takes two requests where all but the first to a key took one. On a busy machine, a loop of reads over `fetch` went from 2.6 to 4.2 ms each in the actor's home, and stayed at 156 ms from across the Pacific.
A handle that has an `id` still takes one request. A tester of the fix found no wrong answer, and measured three more costs, which browsers already paid:

- Both requests count towards a rate limit. With a limit of 20 a second and 15 calls offered, 94 of 180 were refused, and none before.
- A handle with `create: false` asks a majority each time, unless it is in the actor's home. Its calls went from 70 to 152 ms, and in a minority they fail with `no_majority`, though the home is in reach. Other handles make no more trips abroad.
- With two of the caller's three nodes dead, the third no longer serves such calls to actors abroad from its cache.
