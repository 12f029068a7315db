# A home that returns from a cut refuses its own actors

**This bug is open.** It breaks P5. No answer is wrong, and no write is lost.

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

**With nothing else refused, it is still there.** In [two later runs](../where-the-time-goes.md#the-briefs-faults) the healed datacenter refused 8,800 and 17,900 of its own calls, 7 to 16 s after the heal, which broke P5 41 and 11,028 times.
No actor there fails over, so the cause above cannot be the whole of it. Neither run was traced.

**Tests.** `TestAHomeThatReturnsLearnsOfItsLostActorsAFewAtATime` and `TestAHomeThatReturnsNeitherSurveysNorClaimsWhatItsFeedsWillBring`. None shows the refusals themselves.
