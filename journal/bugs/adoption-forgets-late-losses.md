# A recovered actor was not told of a late loss in an earlier home

Found by review before the code was released.

**How it showed.** A home went back to old disks with no witness in reach. An actor went on without a write, and moved. Its new home was lost, and it was recovered from its copy, with a hook that was told that nothing before that loss was missing. When the first home then found its own loss, the actor was never told.

**The cause.** An adoption cleared the binding's list of earlier homes. That was right while an orphan's state could come only from a backup, which has its own list. A copy has none.

**The fix.** An adoption keeps the list, unless the namespace has no standby. The lost home knew which of those losses it had already marked the actor for, and the new one does not. So a hook may be told of one loss twice, with a time that is still true.

**Test.** `TestARecoveredActorIsToldOfALateLossInAnEarlierHome` failed before the fix.
