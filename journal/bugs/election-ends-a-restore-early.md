# An election ended a restore before it was copied

Found by an outside test of leads from a review.

**How it showed.** A leader was killed after the last page of an overwrite. The command exited with 0 a second later, and a failover brought the discarded state back.

**The cause.** The next leader found the token, and answered with no wait.

**The fix.** As for [a slow copy](failover-undoes-a-restore.md): a repeat has the same exit as a first try.

**Cost.** None beyond that.

**Test.** `TestARestoreSucceedsOnlyOnceNoFailoverCanUndoIt/an_election`.
