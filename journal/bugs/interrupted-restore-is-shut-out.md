# A write after an interrupted restore shuts its backup out

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../swapping-states.md). Once a loss is released, a write after an interrupted restore shuts the backup out. Release only after the restore has ended.

**Cause.** Incoming state replaces nothing until it is whole, so an interrupted restore leaves no trace that would hold an actor which has state.

**Why no hold was added.** Three promises lead here. An interrupted restore leaves the actor what it had, and does not hold it. A release lets it run. And a restore does not touch an actor that has written since its loss.
A hold from the first piece to the end breaks the first two, and would stop the actor for good if the file were gone. To let the repeat win breaks the third, and discards an answered write.
A write just before the restore began has the same effect. In both cases the repeat names the actor and fails, and `--overwrite` restores it.

**Left to try.** A release could be refused while some restore is unfinished. That would cover one order of the two, and needs a record of each such restore.

**Test.** `TestAnInterruptedRestoreCanBeRepeatedAfterARelease` shows it, and is expected to fail.
