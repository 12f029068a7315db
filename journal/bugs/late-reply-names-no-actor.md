# A call that was answered late named no actor

**How it showed.** About one seed in forty of the simulator failed with "a call succeeded without naming an actor", such as 53. It was never released.

**Cause.** The fix of [a host's false answer](connect-answer-panics.md) had the gateway put its own ID in a host's reply. It took the ID of the current attempt.
If the host answered while the gateway was asking for a new route, that was empty.

**Fix.** The gateway keeps the ID beside the host that it sent the call to (`gateway/call.go: correct`). It costs nothing.

**Test.** `TestSeeds`, with the mutant `gateway_names_no_actor_in_a_late_reply`.
