# A body of 20 bytes froze TypeScript hosts

**How it showed.** A handler passed a caller's supposed string to `broadcast`. The caller sent `{"length":1e9}`, and the host filled gigabytes. So did the next host, when the call was repeated.

**Cause.** `Buffer.from` takes any object with a length for an array.

**Fix.** Messages, the results of raw methods, the values of `c.kv.bytes` and keys are checked for their type before anything is allocated (`src/input.ts`). The call fails with a `TypeError`.

**Tests.** `message-length.test.ts`.

**Cost.** None.
