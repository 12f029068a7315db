# An older backup undid an overwrite after a recovery

Found by an outside test of the operator's tools.

**How it showed.** An actor was overwritten twice, with a backup in between, and its home was lost. A plain restore of that backup replaced the second overwrite.

**The cause.** An overwrite's revision is only in its note. The recovery took the copy's number, which is lower.

**The fix.** The recovery inherits the age from the copied note. See [the rule](../notes-travel-with-copies.md).

**Cost.** The note is sent with each delta of an actor that has one.

**Test.** `TestAnOverwriteStaysNewerThanEarlierBackups`. `TestWritesSinceARestoreStayNewerThanBackups` guards the other direction.
