# An imported or overwritten actor lost its schedule

Found by an outside test of the operator's tools.

**How it showed.** A state with no alarm was imported into a kind with a schedule, which never ran. Nor was one started again that a host had skipped.

**The cause.** As after [a failover](failover-never-starts-schedule.md).

**The fix.** The same.

**Cost.** None beyond that.

**Test.** `TestARestoredActorGetsItsSchedule`.
