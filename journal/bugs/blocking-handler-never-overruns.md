# A TypeScript handler that kept blocking never overran

It came with the fix of [pause-counts-as-overrun](pause-counts-as-overrun.md), and was found by reading.

**How it showed.** A handler looped over something like `execSync`, with an `await` in between. A hook for sleep or a stream was then never given up on.
A socket's message ended in the retryable `timeout`, and so was handled again without end. So was an alarm, with no back-off.

**Cause.** Code that blocks without computing looks like a pause, and every pause was given back.

**Fix.** Gaps of under 3 s count against a handler once it has been given back 9.9 s (`core/pauses.ts`). That is just short of what a message or an alarm is allowed for pauses, so it is found at fault.
A longer gap is still given back in full: no lease outlasts it. The Go host needs no such bound, since its handlers cannot hold up its ticks.

**Tests.** Three in `overrun.test.ts`: a message and a hook for sleep that keep blocking, and one long pause.

**Cost.** Short pauses of a TypeScript host that add up to over 9.9 s within one handler do count against it from then on. A call that a caller waits for has run out of time by then, unless it streams.
