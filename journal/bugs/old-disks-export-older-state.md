# A home on old disks showed state that lacked replicated writes

Found by an outside check of clients' records.

**How it showed.** A home went back to disks with one of five replicated writes, while its standby, the only witness, was cut off. Calls waited. But inspections showed the one write with no warning, and an export succeeded.

**Cause.** [The wait for a holder](rollback-drops-replicated-write.md) covered only wakes and changes.

**Fix.** The same test now comes before inspections and tasks' output, and a backup or an export names such an actor as omitted (`shard/home/replicated.go: holderWait`).

**Cost.** After a restart with a holder away, that datacenter's backups are incomplete until it is back or is declared lost. For a kind that always waits, every datacenter counts as a holder.

**The simulator** took any omission of an intact actor for a fault. But a backup must have every write that was acknowledged before it, and such a home cannot know whether it does. All that it may do is name the actor and fail.
So the check allows the omission only of an actor that has had a replicated call, came before its home's rejoin, and whose home has been without some datacenter's answer since the backup began. A file that passes for whole is checked as before.

**Test.** `TestOldDisksShowNoStateWhileTheyWaitForAHolder`.
