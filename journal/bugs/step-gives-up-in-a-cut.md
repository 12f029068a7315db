# A step failed for good in a cut that it should have outlasted

Found by an outside test that recorded requests under faults.

**How it showed.** In a cut of 100 s, steps called a new actor or a replicated one, and threw the call's error. Their tasks failed.

**The cause.** Only `unavailable` and `timeout` cost a step no try at first. A cut also gives `no_majority` and `not_replicated`, and gives them at once.

**The fix.** Both hosts excuse every retryable error of a call in that way, so no list can miss one.

**The tests.** `TestAStepOutlastsACutWhateverItsCallIsTold` and `replay.test.ts`.

**The cost.** A step whose target stays overloaded or without a host fails after about two minutes, and not after 15 s.
