# A stream that kills its host after 10 s could be reopened without end

It is what was left of [stream-kills-hosts](stream-kills-hosts.md), and a review of that fix found it.

**How it shows.** A stream's handler kills its host more than 10 s after its turn came, and its caller opens it again. Its actor becomes a suspect each time, but passes each trial, and so is never quarantined.
Nothing is lost, and no answer is wrong.

**Cause.** A stream's trial ends after 10 s.

**Why it does.** Take an actor that streams all the time, and two runs. In one, its handler kills each host after a minute. In the other, each host is killed from outside at the same moment.
The nodes receive the same frames in both. So a rule that stops the first after some number of hosts locks out the second after as many.
For a call, those deaths must fall within the seconds of a trial. For this actor, any death of its host would do, and each would make its quarantine four times as long.

**Tried.** A trial that lasts as long as its stream was the earlier rule, and was [taken out](two-kills-cost-a-quarantine.md) for that reason.

Keeping it only for an actor that has lost three hosts in a row was built in the Go host, and not kept. For that count to rise, a trial that ended after 10 s no longer counted as passed. The test below then passed.
Each row is ten simulated runs of ten minutes, in a datacenter with one host, which is replaced a second after it dies. Callers reopen their streams within about a second.

| Case | Without the rule | With it |
|---|---|---|
| A stream kills its host after 15 s, and is alone there | 29 hosts die in a run | 8 die, and it is quarantined |
| The same, beside one or three harmless streams | 28 or 29 die | As many die, and nobody is quarantined |
| A harmless stream, whose host is killed from outside once a minute, six times | It waits for 10 s at most | It is quarantined in 8 runs, and waits for up to 228 s |

So the rule locks out a harmless actor for minutes, and stopped the culprit only when no other actor streamed on its host. A trial is cut short whenever another suspect waits for one.

**Fix.** Both attempts tied blame to the one trial that a host can hold. But a culprit has another mark: its work never finishes, and it is present at every death.
Hosts now report a suspect's work for as long as it runs outside a trial (`sdkcore/host/untried.go`, `core/untried.ts`). The home counts the hosts that such work loses in a row, and blames a death that falls in no trial on the work that has lost most (`shard/home/untried.go`).
A stream of over 10 s, or work that has an equal, must have lost three, after the one that made it a suspect. Equals are put off in turn: a harmless one then misses a death, and drops behind. The same rule fixes [slow-killer-escapes-quarantine](slow-killer-escapes-quarantine.md).

On real processes, a Go stream killed after 15 s, beside three endless streams and twenty actors with calls of 200 ms. Each case ran once, for 200 s.

| Hosts | Deaths, in seconds | Harmless actors that were refused |
|---|---|---|
| Three | 20, 37, 53, 69, 105, 195 | None |
| One | 20, 37, 53, 70, 106, 123 | The three streams, for 18, 18 and 90 s in all |

To put off half of the equals at each death would need fewer deaths where there are very many. It was not built: the last harmless one would share most of the culprit's quarantines, which grow to hours.

**Cost.** The two runs above still look alike, so a harmless stream that loses four hosts before it once ends is [quarantined too](two-kills-cost-a-quarantine.md), for longer after each further one. Each endless stream that shares every one of the culprit's hosts can cost one more.
`Trial` has one more field and `Suspect` two. Older nodes take a report for the end of a trial, and older hosts send none.

**Tests.** `TestAStreamThatKillsItsHostsLateIsBlamed` in `internal/sdkcore/host` now asks for the report, and not for a longer trial. `TestAStreamThatKillsLateBesideEndlessOnesKillsFewHosts` in `internal/shard` lost 20 hosts of 20 before, and has a mutant. `trial.test.ts` has the other host's half.
