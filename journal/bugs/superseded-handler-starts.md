# A Go host started a handler after the next generation had answered

**How it showed.** Found by the audit. A host was paused for 1.4 s, and then started a handler of generation 8 after generation 9 had replied. It saved nothing.

**Cause.** The lease was checked when the handler was given its turn, and it then waited to be scheduled.

**Fix.** The driver reads the clock last of all before the handler. If the lease has ended, the handler waits for the next, or never starts if its turn ends first. Failing it at once would have skipped a hook for a destroy. TypeScript already starts a plain handler in the same step as the check. It costs one reading of the clock for a call. No design can close the window: a process may be frozen just after any check, as while the state is decoded.

**Test.** `TestAHandlerWhoseLeaseEndedBeforeItStartedWaitsForAnother`.

**Expected to fail,** for what is left: `TestNoHandlerStartsAfterAFreezeThatOutlastsItsLease`.
