# An actor's slow refusal did not count as an answer

**How it showed.** An outside test of the clients found it, in both SDKs. A step called an actor that said "not yet" after 3.5 s. That error said `"maybe"`, and the same call after it was refused for want of an ID.

**Cause.** A host repeats a call after 3 s, and the failure of a repeated call was always in doubt.

**Fix.** That of [failed-call-is-saved](failed-call-is-saved.md): such a failure has a fence, and says `ends_doubt`. The Go host takes that from an attempt that it has given up on, too.

**Test.** `TestAnInnerFailureWithAFenceIsAnAnswerThoughItWasGivenUpOn`.

**Cost.** That page's.
