# With the standby off, an outage blocks backups

**How it showed.** Found by an outside test of the operator's tools, in 0.2.0 too. The standby was off, an actor that fails over was asleep, and its home was down for 10 s. Backups and exports then failed until that actor was called.

**Cause.** By reading, `mayEnd` in `directory/failover_end.go` ends the lease though nobody can take over, and the sweep of recoveries then skips the actor.

**State.** Open, with no test.

**To try.** Let the home that has returned resolve its own undeclared orphans. `Directory.adopt` already renews an actor that stays.
