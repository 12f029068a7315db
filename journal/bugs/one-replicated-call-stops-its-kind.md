# One replicated call makes a whole kind wait after a restart

**This bug is open.** Found by an outside check of clients' records. A home restarted with its standby away. All 8 actors that had never had a replicated call failed as `not_replicated`. 0.2.0 served them.

**Cause,** by reading only. [The wait for a holder](rollback-drops-replicated-write.md) is by kind.

**Left to try.** Record it by actor.

**Test.** `TestAnActorWithNoReplicatedCallServesAfterARestartWithItsStandbyAway` shows it, and is expected to fail.
