# A loop that empties a queue can hang its host

**Open.** Once a call has written over 2 MiB or passed its deadline, its writes are ignored while its reads go on. A loop that deletes until nothing is left then never ends, and can hang its host.

**Cause.** Both hosts drop the writes of a call that has failed, without telling its handler.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestACallThatWritesTooMuchEnds` in `actor/actortest`, and `endless-drain.test.ts`.
