# An actor with a task woke on a host of 0.1.0

**How it showed.** In the audit's scenario `upgradetasks`, with the seed 1083615120, two actors fell asleep while their tasks waited, and woke on an old host. Their tasks stood still until they slept again.

**Cause.** A wake kept such actors off old hosts, but the commit that puts an actor to sleep reserves a host at random. A later leader must start that very reservation, and makes no choice of its own.

**The fix.** An actor with a task's record is not reserved on an old host. Its wake then chooses one.

**The test** is `TestAnActorWithTasksIsNotReservedOnAnOldHost`.
