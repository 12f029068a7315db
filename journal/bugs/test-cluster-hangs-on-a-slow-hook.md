# TypeScript's test kit hung on a hook that did not return

**How it showed.** Found by an outside test that followed the guides. `advance` never returned.

**Cause.** It waited for the hook with the clock stopped, so the deadline never came.

**Fix.** It waits for a hook's time limit in real time, and then moves the clock on. A second, as for a step, would have failed hooks that really take two and used to pass. Each hook that hangs costs a test that limit.

**Test.** `going-on.test.ts`.
