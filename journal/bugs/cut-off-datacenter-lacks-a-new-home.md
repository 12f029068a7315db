# A cut-off datacenter refused calls that named a home added meanwhile

**How it showed.** Seed 562949961841672 of `TestGrowth` broke P5, at `bd12f7b5`. A datacenter was cut off 3 ms after another had been added. A call to one of its own actors named the newcomer as the home, in case the actor had to be created, and failed with `unknown_home`.

**Cause.** A gateway checks the name before it looks for the actor, and cannot tell a datacenter that it has not heard of from a misspelling.

It stayed open at first, because checking the name only at a create lets a misspelling pass until then.

**Fix.** `gateway/namedhome.go` has two rules.

- A home is looked at only if the key has no actor. A home that is lost, or outside the namespace's list, was already treated so.
- The refusal is final only under the lease that [unknown namespaces](unheard-namespace-is-denied.md) use, and is otherwise `unavailable`. A node extends that lease only once it has every datacenter that its shard 0 has.
  An addition is acknowledged only when a majority has had it for as long as a lease lasts. That makes `berth dc add` 3 s slower.

| Option | Verdict |
|---|---|
| Refuse at once while the lease holds, and serve the actor only without one | Rejected. A misspelt name would work during a cut and fail after it. And for 3 s after a cut the datacenter would still refuse its own actors, which is the very seed above. |
| Ask a majority before each refusal | Rejected. Only shard 0 decides additions, so a gateway would have to ask another shard than its own. |

**Tests.** `TestACutOffDatacenterServesItsOwnActorWhateverHomeACallNames` in the simulator, and `internal/gateway/namedhome_test.go`.
