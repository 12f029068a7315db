# A cycle of calls through a busy actor waited in that actor's line

**How it showed.** An audit at a rate that its cores could not carry (`-rate 1500`, seed 691339008) broke `cycle-fails` once in each of two runs.
An actor called another, which called it back. That call should fail at once with `call_cycle`. It failed after about 2 s as `overloaded`.

**Cause.** Only a host recognizes a cycle. But a key has as few as 256 places at its host, and its other calls wait in a line at the gateway.
The call that closed the cycle joined that line, which could not move, since the actor was waiting for that very call. So an actor that was already busy stood still until its callers ran out of time.
No answer was wrong. The audit's record does not show where a call waited, so this is from reading the code, and the test confirms it.

**Fix.** A call whose chain names its own actor skips the line (`gateway/line.go: closesCycle`), and the host refuses it as soon as it arrives.
That refusal does not count as a quick reply, or it would send the whole line to a slow actor.

**Test.** `TestACallThatItsOwnActorAwaitsSkipsTheLine` failed before. The mutant `gateway_sends_all_large_calls_at_once` quotes a line that gained an argument.
