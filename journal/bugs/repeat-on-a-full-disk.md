# On a full disk, a late repeat of a call could take effect again

Found by a reading of the fix for [failing-alarm-charges-again](failing-alarm-charges-again.md).

**The cause.** A caller saved no note of its call while its disk or quota was full, since work that frees room had to run. A repeat over ten minutes later then passed for a new call.

**The fix.** The caller saves nothing at all. [The target keeps the receipt until the work is over](../repeated-work.md), which needs no write after the first.

**The tests.** `TestAnAlarmIsOwedUntilItsEndIsSavedEvenOnAFullDisk`, `TestAReceiptLastsUntilItsWorkIsKnownToBeOver`, and their likes in `repeated-work.test.ts`.
