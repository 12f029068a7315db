# A home that returns from a cut refuses its own actors

**This bug is partly open.** It breaks P5. No answer is wrong, and no write is lost. [What showed at full size](#the-trace-at-full-size) is fixed. A node with almost nothing to spare can still refuse, and so may a home whose actors have failed over.

**How it shows.** In `region-loss.json`, make the fault a `cut` of 90 s. For some seconds after the heal, calls from the returning datacenter to its own actors fail as `overloaded`. A cut of 4 s after a slow period has done it too, in `region-brownout.json`. Release 0.3.0 has the bug.

**Cause.** Three backlogs meet on its leaders: its own writes for its standby, the writes of the neighbour whose standby it is, and the news that its actors have failed over. [The trace](../callers-first-after-a-loss.md#the-old-homes-return) has their shares.

**Tried.** Pages of feeds, and both ends of a sender's backlog, now run on the node's budget. With an early form of the second, a run at a quarter of the peak on 32 quiet cores still had 28,620 violations.
In its first 4 s one node took 11,900 whole copies, its sender worked for 1.8 s, and its commits took 239 ms. The budget was charged 0.7 s.

**Traced.** `experiments/heal.sh` at scale 0.04, with the whole cluster on four cores that were nine tenths busy before the heal, and a cut of 40 s. Over half of the returning node's CPU went to its leaders' inboxes, and its calls waited up to 0.85 s there in a run with a cut of 60 s.
The first guess, the standby's backlogs, was wrong: deltas took a tenth. Most of it was learning that its actors had left, which the feeds were already doing on the budget.

| Work in the first 4 s | CPU, s | Change | Then |
|---|---|---|---|
| Pages of every peer's change log, since the feeds had been behind for 3 s | 0.39 | A feed that is being caught up with is waited for. | None in the profile |
| Answers to its own claims on actors that had left, made by its sweep and for its callers | 0.32 | The sweep waits for the feeds. | Callers' claims remain |
| Releasing the copies that it had just made of them | 0.24 | That is on the budget, 16 at a time. | A third as many, or fewer |
| Ten reads of the store for each, of which four are repeats | Within the above | They are remembered. | Not measured apart |

Together these took the returning datacenter's refusals from 7,020 to 1,910, and the violations from 2,663 to 838, in one run each. At scale 0.03 nothing was refused even before.

**What is left.** Clients repeat the calls that the cut has stopped for up to 8 s, and all of those arrive within two seconds of the heal. The node then gets twice its usual requests, and a caller of each actor that has left costs it a round of consensus.
With no core to spare its queue passes two seconds, and the gateway refuses whoever comes next, its own callers too. It would have to serve those first.

**At full size it was mostly something else.** [That run](../first-runs-at-full-size.md#through-the-faults) broke P5 548,152 times, but the datacenter that was cut off refused only 5,430 calls in the cut, and 9,054 after it.
The other four refused 1.3 million in the cut. us-west had been doing so all along, and us-east began a minute before it.

**With nothing else refused, it is still there.** In [two later runs](../third-runs-at-full-size.md#the-briefs-faults) the healed datacenter refused 8,800 and 17,900 of its own calls, 7 to 16 s after the heal, which broke P5 41 and 11,028 times.
No actor there fails over, so the cause above cannot be the whole of it.

## The trace at full size

**The run with 17,900.** One node of the four, the busiest, made nearly all the refusals, 6 to 8 s after the heal. The 1,226 that were counted in the cut were the last repeats of calls that had begun in it, and met the same two seconds.
That node's commits took 0.3 to 0.7 s, with no slow sync and a fifth of its cores idle. Its gateways queued calls for 2 s, and then refused them. Its budget was at its floor, and it still took 1,500 whole copies a second. Its neighbours, whose writes it logs too, spent 1 to 2 threads on background work and saw no harm.
The profile began too late to say why commits were slow. [The log's buffer](large-frames-keep-a-store-behind.md), which was found later, gives just that picture.

**The run with 8,800.** The heal's load made one node hand over five shards. At one that took some, 31,000 attempts were refused for `creates`. That limit refused any request with no cached route, and after a handover none has one.

| Cause | Change | Its own gain, in a model |
|---|---|---|
| The floor for overdue work held while calls were refused, and neighbours never heard of it | [The budget yields](../background-budget.md#standing-aside) | 29,604 refusals become none |
| A holder's rest is capped at 1 s, after which each shard sent it a whole window. So with 20 shards its budget had little effect | The window shrinks to 64 KB at that cap | 2.5 threads become under 0.05 |
| The floor came back whole after each yield, and made the next queue | It comes back over 10 s | The longest queue falls from 18 s to under 0.06 |
| A backlog was overdue after 10 s, while the cut's repeats had hardly ended | It is due after twice the cut | Not measured apart |
| Calls passed for creates | The leader refuses only a key that has no actor | 100 calls of 100 pass |

**Afterwards, at full size,** `f1c838e4` had no failure after a cut of 90 s. That is one run, with 8 million actors and 20% steal, and it lacked the third change. eu-west's p99 was 237 and 269 ms, against 287 before the cut. Its backlog of 387,000 actors fell by about 10,000 a second.
That run still broke P5 53,823 times during the cut, at two nodes of other datacenters which had lost 33 and 49% of their time, and led 26 and 19 shards. Their background work had already stood aside.

## On one machine

`uneven-heal.json` failed nothing even before, since its backlog is small. Nor did runs with one weak node among strong ones, which gave its shards away. `experiments/return.sh` has a backlog of whole copies, and four weak nodes.
These ran side by side on 32 cores, each on four, three times. The first run's cores waited 243 s for their host's, and the others' under 5. The new build lacked the third change, and its backlog was due after once the cut, of 25 s.

| Cores of a node | Failed after the heal: `a94893ce` | `f2df3c11` | Violations: before | After | Caught up, s: before | After |
|---|---|---|---|---|---|---|
| 0.24 | 174,591; 20,964; 25,667 | 122,154; 0; 2,653 | 1,107; 0; 233 | 0; 0; 0 | 59; 34; 29 | 61; 50; 57 |
| 0.20 | 276,054; 63,892; 71,224 | 192,623; 18,313; 3,907 | 10,680; 0; 915 | 0; 0; 0 | 61; 39; 38 | 65; 62; 59 |
| 0.17 | 312,177; 143,523; 140,250 | 269,093; 129,450; 108,819 | 18,243; 6,621; 7,233 | 10,448; 0; 0 | 64; 45; 53 | 61; 60; 59 |

At 0.14 both failed calls before the cut. The load ended 55 s after the heal, so the longer times are of backlogs that ended only with it. **The copy pays for the calls: it takes up to twice as long to catch up.**
The floor for overdue work is 0.3 threads, which is more than such a node has in all.

On four shared cores, at 0.24, nothing failed with either. The last two forms caught up in 29, 37 and 33 s, with a p99 of 2.8 to 2.9 times that before the cut. `23b5464d` took 16 s, at 5.5 times. **So the target of twice is missed there.**

`cutoff.json` ran once at scale 0.025, with one node in each datacenter, and used 2.8 of four shared cores. Nothing failed after the heal, and there was no violation. The p99 was 12 ms before the cut, 16 in the first 10 s after it, and then 5. Its backlog was not timed.

**Wrong turns.** The first two forms only lowered the budget's rate, and failed 67,000 calls where the old build had failed 22,000, on a machine whose load was rising. The node still took four times as many bytes of backlog as of current writes, which is how the window was found.
A window that shrank at a rest of 0.5 s held up a replicated write for 1.5 s at an idle holder.

**The worst was to make a backlog due after as long as its copy was old.** In an outside test a starved home had 367 elections in two minutes. Each new leader gave the old backlog a distant deadline, the work stood aside for half of the time, and writes up to 105 s old were lost with the home.
There was no control, so how much of that these changes caused is not known. Now only a silence that the leader itself has seen puts the deadline off, and an overdue backlog neither stands aside nor has its window shrunk.
So a shard whose leader changes after a heal is overdue 10 s later, as it was before.

**Tests.** `TestAHomeThatReturnsLearnsOfItsLostActorsAFewAtATime` and `TestAHomeThatReturnsNeitherSurveysNorClaimsWhatItsFeedsWillBring`. For the rest: `TestNoCallIsRefusedForABacklogAfterACut`, `TestBacklogsKeepToTheBudgetOfAHolderThatLeadsManyShards`, `TestSlowCreatesRefuseNoCallToAnActorThatExists` and `TestOnlyACutPutsOffABacklogsDeadline`.
