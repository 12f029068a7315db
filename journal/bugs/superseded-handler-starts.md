# A Go host started a handler after the next generation had answered

**How it showed.** Found by the audit. A host was paused for 1.4 s, and then started a handler of generation 8 after generation 9 had replied. It saved nothing.

**Cause.** The lease was checked when the handler was given its turn, and it then waited to be scheduled.

**Fix.** The driver reads the clock last of all before the handler. If the lease has ended, the handler waits for the next, or never starts if its turn ends first. Failing it at once would have skipped a hook for a destroy. TypeScript already starts a plain handler in the same step as the check. It costs one reading of the clock for a call. No design can close the window: a process may be frozen just after any check.

**Test.** `TestAHandlerWhoseLeaseEndedBeforeItStartedWaitsForAnother`.

**The check came too early.** It preceded the decoding of the state and of the input, which can take milliseconds, and runs the program's own decoders. It now follows each of them (`awaitLease`).
That costs a second reading of the clock for a JSON method. `TestNoHandlerStartsAfterAFreezeThatOutlastsItsLease` and `TestNoHandlerStartsAfterAFreezeWhileItsInputIsDecoded` failed before.
The first now ends the host's session after the freeze, since the handler would otherwise wait for a lease for ever.

**What is left** is the instructions between that reading and the handler's first. A freeze there cannot be told from one just after the handler has begun, which no host can prevent.
In TypeScript that stretch includes parsing the input, of at most 1 MiB, which runs none of the program's code.
`TestNoHandlerStartsAfterAFreezeThatFollowsTheLastCheck` is expected to fail.
