# An actor that failed over before its first wake never started its schedule

Found by an outside test of failover.

**How it showed.** An actor was created in a home that had just been cut off. It failed over, and its schedule never ran.

**The cause.** The home started no schedule if `stateLost` was true. That stays so for ever after a failover, an import or an overwrite.

**The fix.** Every way of getting state lists the actor. The ring then decides by the present state: it waits while a copy or a backup may yet come. Marked state is first told of its loss, since no host starts a schedule before that.

**What lost.** Clearing `StateLost` would break what else reads it. Deciding when listing is too soon, since the entries are not yet durable.

**Cost.** Two reads for each such start. A schedule that an earlier release missed starts when its actor next wakes.

**Test.** `TestARecoveredActorGetsItsSchedule`. The simulator now excuses only a sentry whose backup may yet be restored.
