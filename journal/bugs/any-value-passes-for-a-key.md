# Any value passed for a key

**How it showed.** An outside test that built a product from the documents found it, in JavaScript. With an `await` forgotten, two users were charged on one actor, whose key was `[object Promise]`. A missing field gave the actor `undefined`.

**Cause.** The client, a handler's calls and the test kit each made text of whatever they were given.

**Fix.** All three use `checkKey`, which refuses all but a string with `bad_request`. An idempotency key had the same flaw for `NaN`, `true` and arrays, and now takes only a string or a finite number.

**What lost.** To take numbers as keys too. One over 2^53 has been rounded already, so two users would share it, and `c.kv` takes none.

**Test.** "only a string is a key", in `random-values.test.ts`.

**Cost.** A program that gave a number must now give `String(id)`.
