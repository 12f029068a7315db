# Sleepers' receipts kept hosts from remembering calls that changed nothing

Found by an outside test of the SDKs. The fix of [another bug](old-clients-reads-stop-writes.md) had bred it.

**How it showed.** Actors went to sleep with receipts that took 55% of their namespace's room. Eleven idle minutes later, the repeat of a call that had changed nothing undid a later write.

**The cause.** Hosts forget such calls from half of the room, but sleepers were woken to free their receipts only from three quarters.

**The fix.** They are woken from two fifths. Receipts that have yet to expire can still take half, which is the other bug's known issue.

**The test.** `TestASleeperIsWokenBeforeItsReceiptsTakeHalfOfTheRoom`.

**The cost.** Sleepers are woken sooner.
