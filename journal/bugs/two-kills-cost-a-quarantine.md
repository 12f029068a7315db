# Two hosts that are killed in a row cost a harmless actor 18 s

**Open.** A host is killed from outside, and the next is killed while it repeats the actor's call. The actor is then refused, as retryable, for 18 s.
The promise H5 allows only the few seconds that any host's death costs. The audit's scenarios `mayhem` and `hostkills` show it.

**Cause.** Those two deaths look just like a call that kills its hosts. This is what is left of [innocent-quarantine](innocent-quarantine.md).

**H4 and H5 cannot both hold.** Take two runs. In one, an operator sends SIGKILL to each of two hosts 100 ms into a handler. In the other, the handler sends that signal to its own process after 100 ms.
Every frame that any node receives is the same in both, and comes at the same time, so the home decides the same in both. H4 demands a quarantine in the second run, and H5 forbids one in the first.
If H4 allowed any other number of hosts, the same two runs with that many deaths would do. Berth keeps H4, since a wait of 18 s for one actor is less harm than the loss of every host.

**What was fixed.** Two cases do have evidence, and no longer cost a quarantine.

- The second host had said that it was draining, as one has that is killed at the end of its grace. The actor stays a suspect, so real poison is quarantined at the next host, even if that drains too.
- The call on trial was a stream that had lasted 10 s. A trial used to last as long as its stream, so for up to five minutes any death of the host was blamed on it. Both hosts now end the trial then.

**What was tried, and left out.**

| Attempt | Result |
|---|---|
| One more trial before the first quarantine | Built. The test below passed, and the same test with three kills failed, with the same 18 s. Every poison call killed a third host, and eight tests of quarantines failed. |
| Blame only a death soon after the handler starts | Not built. The test kills after 100 ms, and the audit within 300 ms. A handler that exhausts memory takes longer. |
| Blame no death after the handler has returned | Not built. A trial already ends when its call is answered. Until then the call is repeated, so a goroutine that it started would kill every host. |
| Refuse only the call that was on trial | Not built. A caller that sends it again under a new key would kill two hosts each time. |

**Tests.** `TestAHostThatIsKilledWhileItDrainsCostsNoQuarantine` in `internal/shard` and `TestALongStreamDoesNotStayOnTrial` in `internal/sdkcore/host`, with mutants, and `trial.test.ts`.
`TestASecondKilledHostCostsAnActorNoMoreThanTheFirst` in `test/sim` is expected to fail.

**Found in review.** Every draining host was spared at first. Work that makes each host drain and then die, as under a supervisor that stops a process for its memory, was never quarantined.
Only the second death is spared now. `TestWorkThatMakesEachHostDrainAndDieIsQuarantined` failed before, and has a mutant.

**Cost.** Poison that kills a host which was already shutting down kills one more. A stream that takes over 10 s to kill its host is [blamed only at its fourth](stream-kills-hosts-late.md).
