# A pause of a host counts as its handlers' overrun

**How it showed.** With a call timeout of 700 ms, a pause of a host for under a second failed calls with `actor_timeout`, closed sockets with 1011, and dropped close hooks' writes. None of those is retried.

**Cause.** A handler's deadline ran on while its host did not.

**Fix.** A host ticks every 100 ms while a handler runs, so it takes a gap of over 150 ms for a pause, and moves the deadlines of its running handlers by as much. That covers hooks, and a stream's two limits.
If the caller's time runs out first, the error is the retryable `timeout`. So it is if the handler fails between its first deadline and the new one, since it may have passed the first on. A deadline that had passed before the pause stays.
A Go handler's context follows the deadline as it moves.

In Node.js blocking code is a gap too, and nothing says whose it was. If the process was computing and only one handler was running, the gap counts against that one. If several were, each is given back at most 3 s of such gaps.

The simulator's `overranClose` is gone, as are the sentence in P8 and the audit's three excuses for a frozen host.

**Tests.** `TestACloseHooksWritesOutlastAPauseOfItsHost`, `TestAPauseOfTheHostIsNotAnOverrun` and `TestTheWritesOfAHookForSleepOutlastAPauseOfItsHost` in `internal/sdkcore/host`, twins in `overrun.test.ts`, `TestAHandlersContextOutlastsAPauseOfItsHost` in `actor`, and `blink` in `TestConformance`.
Tests that moved the clock in one jump to mean a slow handler now say that the host ran meanwhile: `pass`, `lapse`, `TestAFailedCallLeavesNoTrace`, `TestAConnectionClosesThoughItsHookHangsForAsLongAsTheKindAllows`, and `Story.wait`.
`TestACloseHookThatOverrunsHasStillRun` now counts the runs that saved nothing.
Those changes were checked independently, and are as strict as before. That check found [one bug in the fix](blocking-handler-never-overruns.md).

**Cost.** An idle Go host goes back to ticking every 100 ms as soon as a handler starts. A handler may get up to 100 ms too much for each pause, and a gap of up to 150 ms still counts against it.
A TypeScript handler that blocks without computing, or beside others, may succeed after its limit.
