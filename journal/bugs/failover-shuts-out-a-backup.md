# A failover shut out a newer backup

Found by an outside test of leads from a review.

**How it showed.** An actor was restored from an older file, was only read, and failed over. The newer file was refused.

**The cause.** Every complete copy was marked as changed.

**The fix.** A complete copy keeps its note. See [the rule](../notes-travel-with-copies.md).

**Cost.** The note is sent with each delta of an actor that has one.

**Test.** `TestRestoredStateGetsNoNewerByBeingRecovered/failover`.
