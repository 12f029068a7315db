# A call just before an import takes its key

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../../docs/reference/backups.md). A call that reaches a key before its import makes an empty actor. An interrupted import blocks an evacuation until it is run again.

**Cause.** An import claims its keys first, but leaves alone any actor that exists by then. An actor that waits for its state cannot move.

**Left to try.** Fill an actor that has saved nothing, and let a waiting one move. The test has only the early call.

**Test.** `TestAnImportFillsAnActorThatAnEarlyCallHasMade` shows it, and is expected to fail.
