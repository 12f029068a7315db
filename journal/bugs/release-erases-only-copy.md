# The release of a spare copy erased the only copy of answered writes

Suspected by a reading of [a fix that was undone](returned-standby-erases-only-copy.md), and then shown by an outside test of the operator's tools.

**How it showed.** A home and its standby both started on older disks, with no witness, and an actor wrote on. The standby was turned off, and its datacenter was given its right disk again. It erased the copy that it should have set aside. A change of standby leads to the same release.

**Cause.** A home named any copy from the actor's present stay as an ancestor of its state, if every datacenter had answered its rejoin and none had shown a loss. But the holder may have answered from other disks.

**Fix.** The home no longer argues from witnesses. A Save whose generation jumps, as the first after a rejoin does, records the number of the state that it was made from (`shard/states/jumps.go`).
A copy is erased only if it is such a state, or leads to one with no jump between. The record commits with the Save, so it goes back with the disks if they do.

**Why that erases nothing more.** Had the holder been sent that earlier state, it would have replaced its copy with it, by the rule that it has always had. It would then have applied the Save. So it erases only what an unbroken stream would have overwritten.
A jump that is no Save, such as a recovery's, has no record, and nothing from before it is named.

No release scans the table that has the record. One that an earlier release leaves behind when the actor departs names nothing: it is true of that stay, and counts only if it is from the present one.

**Cost.** One more read and write in an actor's first Save after a restart, up to 128 bytes for each actor, and one more delete when it leaves.
A spare copy is now set aside for 7 days if its actor has written across more than four restarts since, or across one under an earlier release.

**Tests.** `TestAHolderThatGetsItsDisksBackKeepsTheOnlyCopyOfAWrite`, and for the other direction `TestACopyFromBeforeSeveralCleanRestartsIsReleasedWithNothingSetAside`.
