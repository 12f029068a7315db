# A call by a TypeScript actor got no inquest

**How it showed.** A handler's call went unanswered, and its target was destroyed. The call failed with `stale_actor` and "maybe", though the target's last home could have told.
The guarantees promise an inquest there, and a Go host held one.

**Cause.** A TypeScript host pins every attempt, as the HTTP client does, so no gateway holds an inquest for it. Nor did it ask for one.

**Fix.** It now asks (`sdk/typescript/src/host/caller.ts`). A receipt is the call's reply. A finding that nothing was saved, in all the time since the first attempt, lets the call go to the key's next actor.
Otherwise it fails as before.

**Tests.** The last three in `inner-call.test.ts`, which failed before.

**Cost.** None. `TestCluster` answers every inquest with no finding.
