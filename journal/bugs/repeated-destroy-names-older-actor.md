# A repeated destroy was answered with an older actor's ID

**How it showed.** Seed 14920377083977759 of `TestMixedFeatures`. A destroy was repeated under its idempotency key, in a datacenter whose copy of the binding was several actors old. It destroyed nothing more, but its answer named that old actor.

**Cause.** The gateway sent the destroy to the old actor's home, which answered with the latest binding. That had the request's token, so the gateway took it for the result of this attempt.

**Fix.** The gateway first looks the token up in the binding's list of destroys, as it does for every other answer (`gateway/change.go: onChanged`).

**Tests.** `TestARepeatedDestroyThatMeetsAnOldCopyGetsItsFirstAnswer` in `internal/gateway`, which failed before, and its mutant. The seed is in `TestSeedsThatOnceFailed`.

**Cost.** None.
