# After a leader's pause, destroys skipped their hook

**How it showed.** A tester of the core paused a datacenter's nodes for 3.6 s while 150 destroys were under way. In 19 of 21 rounds, 6 to 30 were acknowledged with no run of their hook, though every host was alive (H2).

**Cause.** A leader that goes on after such a pause declares every host dead before it has read the heartbeats that wait for it. A destroy that came to its hook just then found no host of its kind.
[The earlier fix](destroy-skips-hook.md) covered only elections and rejoins.

**Fix.** After a host has been declared dead, a destroy of one of its kinds that finds no host waits for another 3 s (`shard/home/change.go: owesHook`). That also covers a short cut, and a leader that is behind with its inbox.

**Tests.** `TestADestroyRunsItsHookThoughItsHostWasJustTakenForDead` in `internal/shard`, which has a mutant. In five rounds of the tester's case with one node, none of 738 destroys skipped its hook.

**Cost.** If a kind has the hook and its last host really has died, a destroy waits until 6 s after the death, and not 3.

**Found by attacking the fix.** A tester paused two or three nodes for 3.6 s, three for 6.5 s, and the only host for 3.6 s and 5 s, and killed that host, in both SDKs. None of 1,800 destroys skipped its hook.
But a host that stops in good order ends its own session, and that began no wait. When a kind's only TypeScript host got SIGTERM and was started again 0.3 s after its exit, 60 to 84 of 150 destroys skipped their hook, in each of three rounds.
The wait now begins however a session ends (`shard/home/session.go: endSession`), and none of 450 did. `TestADestroyRunsItsHookAcrossARestartOfItsOnlyHost` failed before.
So a destroy also waits for up to 3 s after the last host of a kind with the hook has left for good.

A second tester stopped or killed the only host during 100 destroys, in both SDKs, and started it again 0.3 s or 2 s after its exit. No hook was skipped, whether the actors were awake or asleep.
Some were when the host was away for just over 3 s, as is to be expected. If it never returned, every destroy ended within 3.3 s.
