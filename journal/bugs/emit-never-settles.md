# In TypeScript, a cancel could leave a step waiting for ever

**How it showed.** A step that awaited each `s.emit` of 200 KB was cancelled, and its `finally` never ran. One that held a connection or a pool's permit would have kept it.

**Cause.** An event that waited for room in the backlog was dropped with its run, and its promise with it. Go's `Emit` also waits for its context.

**The fix.** The end of a run rejects those promises with `aborted`.

Beside it, an event that JSON cannot keep, such as one with a `Date`, had its step tried five times, and then said only "the handler failed unexpectedly". It is now terminal and names the value, as in Go.

**The tests** are in `sdk/typescript/test/tasks.test.ts`.
