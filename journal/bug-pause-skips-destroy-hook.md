# After a leader's pause, destroys skipped their hook

**How it showed.** A tester of the core paused a datacenter's nodes for 3.6 s while 150 destroys were under way. In 19 of 21 rounds, 6 to 30 were acknowledged with no run of their hook, though every host was alive (H2).

**Cause.** A leader that goes on after such a pause declares every host dead before it has read the heartbeats that wait for it. A destroy that came to its hook just then found no host of its kind.
[The earlier fix](bug-destroy-skips-hook.md) covered only elections and rejoins.

**Fix.** After a host has been declared dead, a destroy of one of its kinds that finds no host waits for another 3 s (`home/change.go: owesHook`). That also covers a short cut, and a leader that is behind with its inbox.

**Tests.** `TestADestroyRunsItsHookThoughItsHostWasJustTakenForDead` in `internal/shard`, which has a mutant. In five rounds of the tester's case with one node, none of 738 destroys skipped its hook.

**Cost.** If a kind has the hook and its last host really has died, a destroy waits until 6 s after the death, and not 3.
