# A call just before an import takes its key

**Its first half is open.** A reading of the documents and the journal found it [written down as a limit](../../docs/reference/backups.md). A call that reaches a key before its import makes an empty actor. An interrupted import also blocked an evacuation until it was run again.

**Cause.** An import claims its keys first, but leaves alone any actor that exists by then. An actor that waited for its state could not move.

**Why the early call cannot be helped.** Until the import's claim arrives, the cluster cannot know of it, so the call must create an actor and be answered from empty state.
To fill that actor afterwards, as the test asks, would break two other promises: that a key which has an actor is left alone, and that no handler sees an imported actor without its state. The import names the key and fails, so nothing is lost in silence.

`TestAnImportFillsAnActorThatAnEarlyCallHasMade` shows that, and is expected to fail.

**The evacuation.** Such an actor now moves, once the cluster has version 3. Every move of an imported actor used to say that it had lost its state, after which only a loss's hold applies, and there was no loss. One that still waits no longer says so, and is held in its next home as before.
The first attempt stopped there, and gave a wrong answer: a move leaves an empty copy, which a failover took for complete, and the actor ran with no state. So a recovery never takes an empty copy of an imported actor (`shard/recovery/fetch.go`).

**Tests.** `TestAnActorThatAwaitsItsImportIsEvacuatedAndStaysHeld` and `TestAnActorThatMovedBeforeItsImportDoesNotStartEmptyAfterAFailover`. The simulator's operator no longer destroys such actors to let an evacuation end.
