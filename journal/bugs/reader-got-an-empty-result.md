# A task's reader got an empty result

**How it showed.** Mixed seed 5486021684927410378: a reader was told that its task had completed, with no result.

**Cause.** A home follows a reader for a few seconds, and took the result from the Save that ends the task. Here the actor moved away, its task ended there, and it moved back within that time.
The next Save of the task's record, which only closed it, passed for its end.

**Fix.** If a Save has an ended task and not its result, the home reads the result from the store.

**Tests.** `TestAWaitingReaderGetsAResultThatAnotherSaveStored`, a mutant, and the seed.
