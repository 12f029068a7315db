# A pause of a Go host during a slow wake skipped the hook for a destroy

**How it showed.** A tester found it while attacking the fix of [slow-wake-skips-destroy-hook](slow-wake-skips-destroy-hook.md). A kind had a limit of 10 s, and its hook for waking needed 8.5 s.
Its Go host was paused three times for 0.8 s during a destroy. The actor was destroyed, and its hook for that never ran (H2). It ran with no pauses, and on a TypeScript host.

**Cause.** A host gives a handler back a pause only as far as its request's deadline. A hook before a destroy has no request, and was given 10 s for one, which left nothing to give back.

**Fix.** It is given no deadline but the kind's limit, so every pause is given back (`sdkcore/host/hooks.go: bidFarewell`).

**Test.** `TestAPauseDoesNotCountAgainstTheHookForWakingBeforeADestroy` in `internal/sdkcore/host`, with a mutant. On real processes the hook now runs.

**Cost.** None. If pauses take the hooks past the 37 s that a home waits, the destroy is rolled back.

**Attacked.** The first fix gave back 10 s. Another tester paused the host 14 times for 0.9 s, on separate processes, and the actor was again destroyed without its hook. That bound is gone (`TestNoNumberOfPausesSkipsTheHookForADestroy`).
A TypeScript host needed [a fix of its own](many-pauses-skip-destroy-hook.md) for that case.

A third tester read every use of the hook's unlimited expiry. None overflows, and inner calls take the hook's deadline instead. But [a pause could still make such a call fail](pause-fails-wake-before-destroy.md).
