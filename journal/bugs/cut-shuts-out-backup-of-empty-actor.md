# A failover shut out the backup of an actor that had started afresh

Found by an outside test of copies.

**How it showed.** An actor lost all its state, was released and read, and failed over. Its backup was refused, and the next backup had its empty state.

**The cause.** The recovery marked the copy as changed, and dropped `Afresh`.

**The fix.** Both come with the copied note. See [the rule](../notes-travel-with-copies.md).

**Cost.** The note is sent with each delta of an actor that has one.

**Test.** `TestAnActorThatStartedAfreshStillTakesItsBackupAfterARecovery`.
