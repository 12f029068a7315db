# Two salvaged copies of one actor could not be told apart

Found by an outside check of clients' records, which saw it once.

**How it showed.** A salvage wrote two files of copies that had the same actor. Both were restored with `--overwrite`, and the actor ended without the writes that its home had lost.

**Cause.** By reading: the standby had set aside the copy from before the rollback, and at the home's next rejoin one from after it. Each overwrite did as it was told, so the last file won. Nothing was erased, and the other file restores the writes.
But the command described both files alike, with the date of the disk, and the manual named only one.

**Fix.** The command dates each actor's copy, in its text and as `copies` in its JSON. The manual says that there may be several, and which to take.

**Rejected, untried.** To write one file, or to let the higher revision win: the later copy has the higher, and is the one that lacks the lost writes. To refuse a second overwrite: that is how a mistaken one is undone.

**Test.** `TestSalvageDatesEachCopyOfAnActor`.
