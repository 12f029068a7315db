# An actor whose alarm was lost is not woken

**Open.** An alarm is lost with its actor's state. The hook for lost state could set it again, but runs only when somebody calls the actor. A restore brings back the alarms that its backup has.

**The cause.** After a loss nobody knows which actors had alarms. The fix is to wake every affected actor once after the release, at a pace, which for a lost datacenter means adopting all its orphans. That has not been tried.

**Test.** `TestAnActorWhoseAlarmWasLostIsWokenToBeTold` in `internal/shard`, which is expected to fail. Until it is fixed, list the actors of such a kind after a loss, and call each.
