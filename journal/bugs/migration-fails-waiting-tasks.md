# A migration failed tasks that waited for other tasks

Found by an outside test of the operator's tools.

**How it showed.** A parent's task waited for a child's. After a restore into another cluster it had failed for good with "the actor has no such task", and the command exited with 0.

**The cause.** The parent asked before the child's key had an actor, and `not_found` is final.

**The fix, its test and its cost** are those of [migration-shuts-itself-out](migration-shuts-itself-out.md). The parent now hears `held_for_restore`, and asks again.
