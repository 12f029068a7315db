# A destroy skipped its hook if the hook for waking took over 2 s

**How it showed.** A tester of the core destroyed sleeping actors whose hook for waking took 2.5 s of its 5. Each destroy succeeded, and its own hook never ran (H2).

**Cause.** Both hosts gave the hooks for waking and for lost state only the 2 s of the hook for a destroy, so that the stop would fit in the 7 s that a home waits. An overrun counts as their failure, which skips that hook.

**Fix.** They have the kind's limit, as they do before a call. That alone would leave an actor whose hook for waking hangs for 10 s impossible to destroy, since each attempt would give up first.
So a home waits up to 30 s longer while the generation that it has asked for the hook is still on its host (`shard/home/change.go: awaitsHook`). That covers a running handler, both hooks, and the hook for the destroy.

**Tests.** `TestTheHookForWakingHasItsOwnLimitBeforeADestroy` in `internal/sdkcore/host` and `TestADestroyWaitsForASlowHookForWaking` in `internal/shard`, each with a mutant, and `slow-wake.test.ts`.
On real processes the tester's case now runs the hook, and so does a wake of 9 s. An actor whose hook for waking hung with a limit of 10 s was gone 3 s after its one destroy had timed out.

**Cost.** The destroy of an actor whose hook for waking hangs takes the kind's limit, and not 2 s. If the hooks outlast the request, that fails with `"maybe"`, and the actor is destroyed when they end, up to 37 s after it was told to stop.
Its calls wait or time out meanwhile. A new leader forgets such a destroy, as it does any that has not been proposed.

**Attacked.** A tester kept destroys waiting for 8 to 20 s, on Go and TypeScript hosts. Calls, moves, reschedules and destroys behind one timed out, and none that was told `"no"` took effect. A repeat spared the key's next actor.
The hook ran through a drain and a cut. Restarts of the home's nodes rolled the destroy back, and the next ran the hook again. An actor whose hook for waking killed its host after 3 or 8 s was gone by the third destroy.
Two holes showed, and are fixed: [a pause of a Go host](pause-cuts-wake-before-destroy.md), and [requests that had expired](held-requests-fill-node.md). Restores behind such a destroy, and the hook for lost state, were only read.
