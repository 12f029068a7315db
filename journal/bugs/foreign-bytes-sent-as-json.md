# A TypeScript caller sent bytes from another realm as JSON

**How it showed.** A tester of the clients suspected it from the code, and a test confirmed it. A raw method that was called with a `Uint8Array` from a `vm` context, as some test runners make, got the text `{"0":1,"1":2}`.

**Cause.** The caller chose between bytes and JSON with `instanceof`, which knows only its own realm's class.

**Fix.** It uses `isBytes`, the check that messages and values already had.

**Test.** "bytes from another realm travel as bytes", in `sdk/typescript/test/storable.test.ts`.

**Cost.** None.

**Reviewed by a tester,** who found no other `instanceof` check of bytes in the SDK, and did not try it on a cluster.
