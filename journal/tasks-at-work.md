# A task at work costs no rings

<!-- topic: What an actor can do, and how it is seen -->

**The problem.** A running task was saved as due in a second, and its host moved that time on at each Ring. An unanswered Ring was how a dead host showed.
So each actor at work cost a Ring and a Save a second, and a shard starts at most 3,200 rings a second. With 5,000 and 12,000 tasks on one shard, an ordinary alarm was 0.7 and 4.9 s late.
Resuming took the rest of that second and then the Ring's back-off, up to 3.05 s against a target of 3. And the time had to be read off the home's clock, which had [its own bug](bugs/task-put-off-by-a-fast-home.md).

**The mistake** was to ask each actor a question that is about its host, whose heartbeats already answer it.

**What was built.** An actor at work is saved as due at time 1, which is long past by any clock. Each of its Saves also says when it really needs a Ring, and the leader keeps that only in memory.
It holds the ring back until then, or until the generation ends or its host has missed a heartbeat by a whole lease. What is on disk thus errs towards ringing, and what is in memory only saves work.
A new leader, a move, a restore and a recovery from the standby copy need no new rule: they find an actor that is due, and ring it.

| Option | Why it lost |
|---|---|
| A longer pulse, with a list in memory of whom to ring when a host dies | A machine that held both the leader and the host would cost the whole pulse. |
| The host renews on a timer of its own | It removes the Rings and keeps the Saves, which cost more. |
| A second index, of actors at work by session | Moves, restores and recoveries would each have to keep it. |
| Saying it once, and not in each Save | A new leader would then ring even actors that save all the time, and "no longer" would need a second message. |

**What the first draft missed.**

- A call can wake an actor before a Ring has resumed its tasks. That generation's Saves must not say that it need not be rung.
- After an election all those actors sort before every real alarm. The new leader reads them with a cursor of their own, which gets only the room that alarms leave.
- The pulse was also what let a run that only waits go idle, and what kept a host that is short of memory from choosing an actor at work. Such a run now asks for its Ring, and such an actor counts as in use.

An actor that has saved nothing for a minute is rung anyway, in case a lost order has left the home thinking that it runs. That is 200 rings a second for 12,000.

**Measured.** With 12,000 tasks at work on one shard and two TypeScript hosts, on three cores of a busy machine, twenty alarms were 1 to 6 ms late. Under [a thousand agents](task-output.md#a-thousand-agents), the last task of a killed host resumed after 1.3 to 2.2 s.

**Tests.** `internal/shard/working_test.go` has the home's rules, and `test/transcripts/tasks.txt` the hosts'.

**A second reading** looked for a Ring that stays held, and found none: each way in which a generation stops running its tasks makes a Save that says so, or ends the generation. Fresh seeds with tasks, schedules, lazy kinds and full disks agreed.
The stories that changed with the pulse assert as much as before. The one step that went, that a fast home does not cause a Save at every Ring, is now bounded only by the home's back-off.
