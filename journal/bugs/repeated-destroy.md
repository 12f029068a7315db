# A repeated destroy destroyed the key's next actor

**How it showed.** A job destroyed an actor under an idempotency key, the key got a new actor, and the job ran again. It had no ID to pin, and destroyed the new actor.

**The cause.** The next binding kept the destroy's token, but a gateway looked at that only for a request that was pinned to the old ID. It also lasted only until that actor moved or ended.

**The fix.** A binding lists the key's last 16 destroys whose callers chose the idempotency key, each with the ID that it ended, and every later version inherits the list.
A gateway answers a repeat from it. If the repeat is pinned to a later actor, a success would say that that one has ended, so it is refused as `idempotency_key_reused`, with the earlier ID.
Clients pin every destroy to whichever actor they find. One that chose the pin by itself turns that refusal into the first answer.

**The tests.** `TestARepeatedDestroySparesTheKeysNextActor` on a cluster, `TestARepeatedDestroyGetsItsFirstAnswer` in `internal/gateway` with its mutant, and `repeated-destroy.test.ts`.

**The cost.** 35 bytes in the binding for each such destroy, and so at most 560. The TypeScript client over HTTP and the command send a key with every destroy, so theirs count too.
A program that uses one idempotency key to destroy each actor of a key in turn now destroys only the first.

A repeat that came after 16 later destroys was not recognised, so [the list now also keeps all that are recent](old-destroy-forgotten.md).
