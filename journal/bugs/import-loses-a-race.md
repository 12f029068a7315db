# A call just before an import takes its key

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../../docs/reference/backups.md). A call that reaches a key before its import makes an empty actor. An interrupted import blocks an evacuation until it is run again.

**Cause.** An import claims its keys first, but leaves alone any actor that exists by then. An actor that waits for its state cannot move.

**Why the early call cannot be helped.** Until the import's claim arrives, the cluster cannot know of it, so the call must create an actor and be answered from empty state.
To fill that actor afterwards, as the test asks, would break two other promises: that a key which has an actor is left alone, and that no handler sees an imported actor without its state. The import names the key and fails, so nothing is lost in silence.

**Left to try.** Let an actor that waits for its state move. The test has only the early call.

**Test.** `TestAnImportFillsAnActorThatAnEarlyCallHasMade` shows it, and is expected to fail.
