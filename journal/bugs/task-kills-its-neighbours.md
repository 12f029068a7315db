# A task that killed its hosts made the tasks beside it fail

**How it showed.** A task asks a model, and three seconds later something in the answer ends its process. Every task on that host loses a try, and all resume together on the next.
After five hosts the culprit has failed, and so has each neighbour whose step takes longer than three seconds.

**Cause.** From the third loss they resumed at scattered times, but within 4 and then 8 s, so nearly all were running again when the culprit struck. And nothing but a finished step gave tries back.

**The fix** has three parts, all in the host. A task's *probation* is twice as long as its resumed runs have lasted.

1. After its third loss in a row it is quarantined for up to four probations, by its ID, and for at most a minute.
2. A run that outlives its probation has its tries back. The probation then doubles, so a task that only kills more slowly still runs out.
3. Last tries take turns: a host gives each a probation's time to itself.

**What lost.**

- *The trials that calls have.* They run one suspect at a time for 50 ms, and catch only a task that kills at once. Trials of several seconds would keep a hundred neighbours waiting for minutes after only two losses.
- *Trials in the home,* which would be written once. Each shard would hold its own on the same host, and blame its own.
- *Turns from the third loss on.* The scatter clears most neighbours within a minute, so few queue for a last try.
- *A probation of a fixed length.* A task that took longer to kill would pass it every time.

**What it leaves.** The culprit still kills five hosts, where a call kills two: the first two losses must resume at once, since nearly all are not a task's fault. With `taskTries` under 4 there is no room for any of this.

On real processes, in one run, a TypeScript task that exits after 3 s ran beside a hundred that never finish a step. Hosts died at 7, 11, 15, 50 and 54 s. It failed, and all the others went on.

**Tests.** `TestATaskThatKillsItsHostsFailsNoOther` has twenty tasks, of which each in turn kills at once, after 3 s and after 40 s. Two stories in `test/transcripts/tasks.txt` hold both SDKs to the same times.

`TestATaskThatHasKilledTwoHostsIsPutOff` shows what is left, and is expected to fail. To put a task off sooner would break the promise that it resumes at once after two crashes.

**A quarantine from the second loss** was built in the Go host, and taken out. That test then passed. But in each of the 60 cases of the first test the culprit still killed five hosts, only later, and the transcripts failed where a task must resume at once.
A wait spaces the deaths, and only fewer tries would lessen them. Until the third death the culprit and its neighbours have the same history, so failing it at the second would fail them all. A kind that prefers that can set `taskTries` to 2.

Two parts were only reasoned about. An alarm is never given up, so it can only be put off, and waits that grow faster would lock a harmless actor out for longer ([two-kills-cost-a-quarantine](two-kills-cost-a-quarantine.md)).
A timer's actor owes no answer, so nothing that a node hears names it. The next thing to try is a host that names, as it dies, the actor whose code was running. That cannot cover a kill for memory.
