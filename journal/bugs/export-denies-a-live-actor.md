# An export denied an actor that had started afresh

Found by an outside test of the operator's tools.

**How it showed.** The actor answered calls, and its export said `not_found`.

**The cause.** A backup listed it neither as blank nor as omitted, which an export takes for a destroy.

**The fix.** It is listed as blank, which ranks below any state.

**Cost.** None.

**Test.** `TestAnActorThatStartsAfreshGetsItsScheduleAndIsBackedUpAsBlank`.
