# A TypeScript hook that blocks past its limit and then throws is run for ever

**Open.** P8 says that a socket's hook which fails is final. This one is run again without end, and blocks its host each time. Its socket stays open, and its later messages wait.

**How it showed.** A tester of the fix for [short-block-loses-close-hooks](short-block-loses-close-hooks.md) gave a kind a limit of 2 s. Its hook for a message blocked for 2.2 s without computing, as `execSync` does, and then threw.
With no fault, it ran 7 times in 15 s, with that fix and without it. One that blocked for 1 s ran once, and closed its socket with 1011.

**Cause.** Such code looks like a [pause](pause-counts-as-overrun.md), and its time is given back. A handler that then fails after its first deadline gets the retryable `timeout` (`core/runner.ts`), and the gateway repeats the event.
The [bound of 9.9 s](blocking-handler-never-overruns.md) on what is given back is for one run, and this hook never reaches it.

**Why it is open.** No fix has been tried. The host could time real pauses with a thread, as it does for the hooks of a destroy, or carry the bound from one run of an event to the next.

**Test.** "a message that always blocks and then throws closes its socket" in `overrun.test.ts`, which is expected to fail.
