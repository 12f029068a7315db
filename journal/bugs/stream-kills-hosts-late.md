# A stream that kills its host after 10 s could be reopened without end

It is what was left of [stream-kills-hosts](stream-kills-hosts.md), and a review of that fix found it.

**How it showed.** A stream's handler kills its host more than 10 s after its turn came, and its caller opens it again. Its actor becomes a suspect each time, but passes each trial, and so is never quarantined.
Nothing is lost, and no answer is wrong.

**Cause.** A stream's trial ended after 10 s, and counted as passed.

**Why it did.** Take an actor that streams all the time, and two runs. In one, its handler kills each host after a minute. In the other, each host is killed from outside at the same moment.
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

**Tried and undone.** Commit e43d2bde blamed a death outside any trial on the work that had lost most hosts. With it, `TestPoison` saw a harmless slow neighbour quarantined beside the culprit. The likely cause is that each shard judges alone, and does not see a trial in another.

**The fix.** A stream runs on outside its trial, [as slow work does](slow-killer-escapes-quarantine.md), and passes only when it ends. Once its actor has lost three hosts, it goes back on trial whenever no likelier work runs.
A harmless stream that ends now and then is cleared each time. One that never ends may be blamed in the culprit's place, but misses deaths while it is put off, and so falls behind.
Other calls of the actor pass their own trials, which would clear its count. So the home remembers the stream's method, and only that clears it. An election forgets the method, which can cost three more hosts.

**The cost.** The third row of the table: an actor that loses four hosts before any of its streams can end is quarantined, though they were killed from outside. As with [two kills](two-kills-cost-a-quarantine.md), that is less harm than the loss of every host.

**Tests.** `TestAStreamThatKillsItsHostsLateIsBlamed`, `TestOnlyTheEndOfAStreamClearsTheCrashesOfItsActor` and `trial.test.ts`. `TestALongStreamDoesNotStayOnTrial` and its twin demanded that the trial pass after 10 s, which was the bug. They now demand that it end without passing.
