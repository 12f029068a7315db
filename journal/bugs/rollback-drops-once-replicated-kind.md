# A kind that had been replicated lost writes in a rollback

Found by an outside test of the standby.

**How it showed.** As in [the first such bug](rollback-drops-replicated-write.md), but the kind always waited, and its host came back with a program in which it did not. Four answered writes were missing.

**The cause.** Only calls that ask to be replicated named their kind. The others were protected only while their hosts said so.

**The fix.** Such a kind is named when a host announces it, and no copy is confirmed to that host before a majority knows. Its name stands for every holder.

**What lost.** Naming its holders too would stop it in a minority whenever its standby is on the other side.

**Cost.** A kind that was once replicated goes on waiting for every datacenter after a restart.

**Test.** `TestOldDisksWaitThoughAKindIsNoLongerReplicated`.
