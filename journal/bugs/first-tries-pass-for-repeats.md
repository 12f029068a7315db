# First attempts passed for repeats, and outran the copy

**Found by** an outside test that checked clients' records against the promises.

**How it showed.** Calls wrote 16 MB a second, of which the copy carried about 7. None was refused, and the loss of the home took writes that had been answered 19 s earlier.

**Cause.** A pause for the copy let through every request with `repeat`. Every call from a browser has that flag, and so does each inner call of an actor that has just woken.

**Fix.** [The home's line of Saves](standby-never-catches-up.md) ended the loss, but such calls then timed out in it, in doubt. So in both SDKs a call now passes the pause only if its actor has its receipt.

**Tests.** `TestAPauseForTheCopyRefusesOnlyNewWrites` and `slowing.test.ts`.

**Cost.** During a pause, the repeat of a saved call is refused as `overloaded` if its actor is still loading.

**Still open.** In the same case the lag now stays under about 6 s, 656 calls were answered, and the oldest lost write was 4.6 s old. But of the 734 that failed, some timed out and were not refused.
Their host had admitted them before the pause, and their Saves waited there for a turn. A host would have to count that wait when it admits a call.

**Expected to fail,** for what is left: `TestALargeWriteIsRefusedIfItsSaveCouldNotHaveItsTurnInTime`.
