# A local that held another kept a failed call's changes

**How it showed.** A tester of the clients found it, in both SDKs and with no fault. One local was a parsed document, and a second was a view that held it.
A call added 1000 through the view and failed, and the next call saved that 1000. After a failed call that used only the document, there were two documents, and an acknowledged 500 was overwritten.

**Cause.** A failed call dropped only the locals that it had asked for by name. It could reach others through those, and others could still hold those that were dropped.

**Fix.** If a call that got any local fails, all of its actor's locals are dropped. Noting which locals each `build` asks for would not be enough, since a handler can also put one into another.

**Tests.** `TestALocalThatHoldsAnotherKeepsNothingOfAFailedCall`, "a local that holds another keeps nothing of a failed call" in `testing.test.ts`, and the story `locals` of `TestConformance`.
`TestALocalIsDroppedWhenACallThatUsedItFails` demanded that the other local be kept. `TestAllLocalsAreDroppedWhenACallThatUsedOneFails` replaces it, and also checks that a failed call which got none drops none.

**Cost.** After such a failure an actor also builds its unrelated locals again.

**Attacked by a tester,** on a cluster, in both SDKs. 320 calls in each used a document or its view, and two in five failed: by an error, a panic, a write over the limit, a state that cannot be saved, or an overrun. Every answer was right. The replaced test is as strict as the old one.
