# In TypeScript, keys that differed in half of a surrogate pair were one

**How it showed.** Two strings that had been cut in the middle of different emoji named one entry of `c.kv`, one alarm, or one actor.

**Cause.** UTF-8 has no encoding for a lone surrogate, and Node.js writes U+FFFD for each.

**Fix.** `fromText`, through which every key and name of a handler passes, throws a `RangeError`. The client and `c.actor` refuse such a key as `bad_request`.

**Tests.** "Different keys hold different values" in `handler-view.test.ts`, and "a key with half of a surrogate pair is refused" in `scripted-node.test.ts`.

**Cost.** One more pass over keys that are not ASCII.
