# A wake that failed because of a pause skipped the hook for a destroy

**How it showed.** A tester of [pause-cuts-wake-before-destroy](pause-cuts-wake-before-destroy.md) found it, on separate processes and in both SDKs.
A hook for waking, with a limit of 10 s, called another actor on the same host, which needed 7 s. The host was paused five times for 0.8 s during a destroy.
The inner call failed, and the actor was destroyed without its hook for that (H2). With no pauses the hook ran.

**Cause.** A hook is given a pause back, but a call that it has already made is not. The hook's failure was then taken for its own.

**Fix.** Before a destroy, a hook for waking or for lost state that fails after a pause is run again, unless it overran (`sdkcore/host/hooks.go: settleHook`, `core/runner.ts`).

**Tests.** `TestAWakeThatAPauseMadeFailIsRunAgainBeforeADestroy` in `internal/sdkcore/host`, with a mutant, and `slow-wake.test.ts`. On real processes the hook now runs.

**Cost.** A destroy takes longer if such a hook fails by itself on a host that pauses. If a Go host pauses in every run, the home rolls the destroy back after 37 s.

**Limits.** A TypeScript host runs the hook again only once, unless it [knows that the pause was real](many-pauses-skip-destroy-hook.md). Its own code can look like one, and could otherwise keep the actor from ever being destroyed.
A hook that fails because some other host paused has still failed, and the hook for the destroy is skipped, as the guarantees say.
