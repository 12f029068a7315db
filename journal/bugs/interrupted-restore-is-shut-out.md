# A write after an interrupted restore shuts its backup out

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../swapping-states.md). Once a loss is released, a write after an interrupted restore shuts the backup out. Release only after the restore has ended.

**Cause.** Incoming state replaces nothing until it is whole, so an interrupted restore leaves no trace that would hold an actor which has state.

**Left to try.** Keep a hold from a restore's first piece to its end.

**Test.** `TestAnInterruptedRestoreCanBeRepeatedAfterARelease` shows it, and is expected to fail.
