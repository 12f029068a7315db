# A TypeScript hook that blocks past its limit and then throws was run for ever

P8 says that a socket's hook which fails is final. This one was run again without end, and blocked its host each time. Its socket stayed open, and its later messages waited.

**How it showed.** A tester of the fix for [short-block-loses-close-hooks](short-block-loses-close-hooks.md) gave a kind a limit of 2 s. Its hook for a message blocked for 2.2 s without computing, as `execSync` does, and then threw.
With no fault, it ran 7 times in 15 s, with that fix and without it. One that blocked for 1 s ran once, and closed its socket with 1011.

**Cause.** Such code looks like a [pause](pause-counts-as-overrun.md), and its time is given back. A handler that then fails after its first deadline gets the retryable `timeout` (`core/runner.ts`), and the gateway repeats the event.
The [bound of 9.9 s](blocking-handler-never-overruns.md) on what is given back is for one run, and this hook never reaches it.

**Fix.** One event's failure is put down to a pause at most three times in a generation (`core/excuses.ts`). The fourth is final. To time real pauses would cost every host a thread.

**Cost.** A hook that fails after a real pause in each of four runs now closes its socket.

**Test.** "a message that always blocks and then throws closes its socket" in `overrun.test.ts`, which was expected to fail.
