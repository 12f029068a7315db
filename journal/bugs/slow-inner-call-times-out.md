# A call between actors that read for over 8 s timed out with no fault

**How it showed.** A tester of [pause-cuts-wake-before-destroy](pause-cuts-wake-before-destroy.md) found it in a control, on separate processes.
A handler with a limit of 10 s called a method that needed 8.5 s and wrote nothing. That ran twice, and the call failed as `timeout`, though it has the rest of the handler's time.
It succeeded if it needed 8 s, if it wrote, or if a client made it. In a hook for waking, that failure skips the hook for a destroy.

**Cause.** The caller sends a copy every 3 s, and a gateway repeats each copy every second. After 8 s that is over the 16 attempts that a host let wait, so it refused the latest.
The caller then took no answer to an earlier one that had saved nothing, and began again.

**Fix.** Both hosts let 32 attempts wait. Such a call has at most 22 in 10 s.

**Tests.** `TestEveryAttemptAtASlowCallFromAnActorMayWait` in `internal/sdkcore/host`, with a mutant, and its like in `core.test.ts`. On real processes with a Go host, calls of 8.5 and 9 s now succeed, and run once.

**Cost.** A host may keep and answer twice as many attempts at one call.
