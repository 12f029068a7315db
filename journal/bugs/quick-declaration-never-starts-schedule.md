# A declaration before the failover left a new actor with no home

Found by an outside test of the standby.

**How it showed.** An actor of a kind that fails over was created for a home that had just died, and that home was declared lost at once. Its schedule did not run until it was called.

**The cause.** The sweep adopted an actor with no copy only if its lease had ended, which a declaration forestalls.

**The fix.** It adopts any orphan that had a lease.

**Cost.** None.

**Test.** `TestABlankActorWhoseHomeIsDeclaredLostBeforeItsFailoverHasLostNothing`.
