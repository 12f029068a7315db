# After a refusal that took over a second, the same call was refused

**How it showed.** An outside test of the core found it, in both SDKs. A handler's call got `actor_error` after 1.2 s, and the same call after it got `bad_request`.

**Cause.** A gateway repeats a call after 1 s, and so put its failure in doubt, as a host did in [slow-refusal-is-no-answer](slow-refusal-is-no-answer.md).

**Fix, tests and cost.** Those of [failed-call-is-saved](failed-call-is-saved.md).
