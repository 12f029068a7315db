# A stream that kills its host can be reopened without end

This bug is open.

**How it shows.** A stream's handler kills its host, and its caller opens it again. Work that kills its hosts should be [put off after two](../docs/guarantees.md#an-actor-that-kills-its-hosts), and this may kill one each time. Nothing is lost, and no answer is wrong.

**Cause.** An actor becomes a suspect when a gateway repeats a request that its host left unanswered. An opening answers a stream's request, so the home does not hear that the stream was cut short.
A caller that reopens it before the host is declared dead does make its actor a suspect. Even then the trial ends once the stream has lasted 10 s.

**What was considered.** A gateway could report each stream that a host's death breaks. That would stop only streams that kill within 10 s, and would put every streaming actor of a dead host on trial.
A trial that lasts as long as its stream was the earlier rule. It [blamed harmless actors](bug-two-kills-cost-a-quarantine.md) for any death in up to five minutes. Each trades this bug for that one, so nothing was changed.

**What to do.** Bound how often callers reopen a stream that ended with `stream_broken`. No SDK reopens one by itself. Deploy a fix, or destroy the actor.

**Test.** `TestTheHomeHearsOfAStreamWhoseHostDied`, which is expected to fail.
