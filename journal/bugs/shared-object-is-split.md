# An object that the typed state holds twice comes back as two

**Open.** A fix was tried, and undone. A tester of the clients found it, in both SDKs, with no fault.

**How it showed.** A handler made a game, and put it both in `Games["a"]` and in `Current`. The next call raised `Current.Score`, and `Games["a"].Score` stayed as it was. No call failed, and nothing was logged.
That breaks D12, "what JSON cannot keep is refused". It is the same whether or not the actor has slept, and in `actortest` and `TestCluster`, since each call decodes the state afresh.

**The cause.** JSON has no references. Both SDKs compare what a handler left with what it reads back as by value, and never by identity.

**What was tried.** Each SDK refused a state in which it reached one changeable object, pointer, map or slice twice. That mended the case in both, and their existing tests passed.
But it also failed every call of correct programs: an undo list that keeps the last page beside a shallow copy of it, in Go just `s.Undo = append(s.Undo, s.Page)`, if the page has a slice.
Such programs are far more common than the one above, and could not have written at all. No check can tell them apart, since the difference is in what a later call means to do.

Saving the references would mend it with no refusal. That was not tried: the saved state would no longer be plain JSON, which both SDKs and earlier versions of a program read.

**Tests.** `TestAValueThatTheStateHoldsTwiceIsNotSplitInSilence`, and its like in `shared-object.test.ts`, are expected to fail. They passed with the refusal.
`TestAStateMayHoldCopiesThatShareTheirParts`, and its like, failed with it.
