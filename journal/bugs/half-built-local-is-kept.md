# A local that was half built was kept

**How it showed.** An outside test of actors' state found it, in a lazy TypeScript kind, with no fault. A local read 80,000 edits inside a `try` that was meant for a bad entry. After a wake it had 1,293 of them, and a compaction then erased the rest.

**Cause.** A read that waits too long for its page ends the turn, which drops the locals, and then throws. The build caught that and returned, and its value was kept after the dropping. Go looks again after the build.

**Fix.** A turn counts its failed reads. A build during which that count rose gives no value, and what it made is disposed of (`host/locals.ts`).

**What lost.** To look only at whether the turn is over. An `async` build may go on after a handler that has succeeded, and meet the same error there.

**Test.** "a local that catches a late read is not kept", in `lazy.test.ts`.

**Cost.** None.
