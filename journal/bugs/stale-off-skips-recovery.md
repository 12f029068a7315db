# A home that had missed "on" woke actors with no state

Found by an outside test of copies.

**How it showed.** A datacenter was cut off while the standby was first turned on. Actors failed over to it before it had caught up on the setting, and served empty from then on.

**The cause.** `Recoverer.unrecovered` went by the node's own view. One wake then raised the generation, so the actor never awaited recovery again.

**The fix.** A failover always has a recovery. After any other loss one is skipped only on settings that a majority had after that loss (`recovery/prospects.go`). See [the rule](../turning-the-standby-off.md).

**What lost.** "Has ever been on" alone is a stale view too.

**Cost.** With no standby, actors wait about a second longer after a loss. `Progress` has a new optional field.

**Test.** `TestAHomeThatMissedTheFirstOnSkipsNoRecovery` and `TestALeaderTakesNoOlderOffThanTheLastOneKnew`.
