# State that was recovered twice passed for newer than its backup

Found by an outside test of the operator's tools.

**How it showed.** An actor was recovered from an old copy, never ran, and was recovered again. Its newer backup was refused as `newer`.

**The cause.** The second copy had the second home's arrival, which the recovery took for the age of the content.

**The fix.** The recovery inherits the age from the copied note. See [the rule](../notes-travel-with-copies.md).

**Cost.** The note is sent with each delta of an actor that has one.

**Test.** `TestRestoredStateGetsNoNewerByBeingRecovered`.
