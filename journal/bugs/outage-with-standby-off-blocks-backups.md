# With the standby off, an outage blocks backups

**How it showed.** Found by an outside test of the operator's tools, in 0.2.0 too. The standby was off, an actor that fails over was asleep, and its home was down for 10 s. Backups and exports then failed until that actor was called.

**Cause.** The others end a silent home's failover lease whatever the standby's setting, since that reaches each node in its own time, and one lease serves all namespaces.
The sweep of recoveries then skipped every orphan whose standby was off, even in the home that had come back. In a cluster where no standby had ever been on, it did not run at all.

**Fix.** A home's sweep takes back its own actors whose lease has ended, whatever the setting (`shard/recovery/sweep.go`). It does what a call would have done.
Keeping the lease while the standby is off was not enough: it can end for another namespace's sake.

**Cost.** One pass over the bindings after a lease has ended, also in a cluster with no standby.

**Tests.** `TestAHomeThatReturnsTakesItsSleepersBackThoughTheStandbyIsOff` and `TestAHomeThatReturnsTakesItsSleepersBackThoughNoStandbyWasEverOn`.
