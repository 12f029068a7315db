# An import that was repeated after a loss outranked the backup

Found by an outside test of the operator's tools.

**How it showed.** An imported actor wrote, was backed up, and lost its state. The import was run again, and the backup was then refused as restored before.

**The cause.** An import is stamped with the present generation, as a write is.

**The fix.** After a loss it gets the lowest revision, since it is where the actor began.

**What lost.** Refusing it would strand an actor whose first import the loss had interrupted.

**Cost.** None.

**Test.** `TestAnImportThatIsRepeatedAfterALossOutranksNoBackup`.
