# A stream that kills its host after 10 s can be reopened without end

This bug is open. It is what is left of [stream-kills-hosts](bug-stream-kills-hosts.md), and a review of that fix found it.

**How it shows.** A stream's handler kills its host more than 10 s after its turn came, and its caller opens it again. Its actor becomes a suspect each time, but passes each trial, and so is never quarantined.
Nothing is lost, and no answer is wrong.

**Cause.** A stream's trial ends after 10 s.

**Why it does.** Take an actor that streams all the time, and two runs. In one, its handler kills each host after a minute. In the other, each host is killed from outside at the same moment.
The nodes receive the same frames in both. So a rule that stops the first after some number of hosts locks out the second after as many.
For a call, those deaths must fall within the seconds of a trial. For this actor, any death of its host would do, and each would make its quarantine four times as long.

**Tried.** A trial that lasts as long as its stream was the earlier rule, and was [taken out](bug-two-kills-cost-a-quarantine.md) for that reason.
Keeping it only for an actor that has lost several hosts was not built. It makes the lockout rarer, but a harmless stream that shares those hosts with the culprit could hold the trial, and get the blame.

**What to do.** Bound how often callers reopen a stream that ended with `stream_broken`. No SDK reopens one by itself. Deploy a fix, or destroy the actor.

**Test.** `TestAStreamThatKillsItsHostsLateIsBlamed` in `internal/host`, which is expected to fail.
