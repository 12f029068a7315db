# A node that had missed a resume gave a final refusal

**How it showed.** A tester of revocations froze or killed a node during a suspension, resumed the namespace, and brought the node back 7 s later.
For up to a second it answered a good token with 403 `namespace_suspended`, which is not retryable, in six runs of six. The documents promise `unavailable` until such a node has asked what it missed.

**Cause.** A node looked at its record of the namespace before it asked whether that was current.

**Fix.** A node that is not current refuses such a request, or a new native connection, with `unavailable`, and the message says what it last knew (`tenant/auth/meter.go: RetryableIfStale`). Nobody is let in who was not before.

**Test.** `TestANodeThatMayHaveMissedAResumeGivesNoFinalRefusal` in `internal/tenant/auth`.
`TestAnOperatorFindsAndStopsACaller`, in `e2e`, demanded the 403 of a node that had just restarted, to show that a suspension survives that. It now also takes `unavailable`, but only with a message that names the suspension.
A tester who had not written that change checked it independently.

**Cost.** A caller that really is stopped gets `unavailable` from such a node, and so may retry until the node is current.
