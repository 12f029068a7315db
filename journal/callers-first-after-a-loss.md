# Callers first, after a loss
<!-- topic: The standby copy -->

At a quarter of the peak, with its 10 million actors, a failover [took 12 to 29 s](bugs/slowing-stalls-a-failover.md#still-open). The limit is about 3.7 s: 3.2 s for the lease to end, and then a round trip each to a majority, to the holders and to a second copy.
Nobody had traced a run of that size.

## How it is measured

`recovery_s` ends with the last period of 10 s in which more than one call in a thousand was held up for a second. The lost home's actors that fail over get about 1,300 calls a second, so **14 slow calls at any time in the next 110 s set the figure.**
It is a test of stalls as much as of the failover. The actors that wait for the declaration had no figure, and now have `declared_recovery_s`.

## What happens in the first seconds

Neighbours are each other's standby. So one datacenter, the holder, has the lost home's copies and has lost its own standby, and four things begin there within half a second.

| What | Who waits for it | Change |
|---|---|---|
| Callers' adoptions | Callers | [Headroom](recovering-with-no-room.md) no longer cuts those of actors that fail over, which have a window of their own. At its floor it allowed 20 to 32 a second for each leader, and 27 arrive. |
| Calls that follow a cached route to the dead home, just after its lease has ended | Callers, for a second | A route remembers its home's count of failovers, and is void once that rises. |
| Whole copies of the holder's own awake replicated actors (`home/recheck.go`) | Nobody | 16 at a time for each shard, in place of 256, during the rush. |
| The sweep for uncalled orphans | Nobody, but for due alarms | It waits out the rush, and then runs on [the node's budget](background-budget.md). It also waits for as long as any caller has to. |

The *rush* begins when a home has been silent for 2.5 s and is likely to fail over. It lasts while called orphans are being adopted anywhere, and for 10 s at most. Every leader learns of every adoption, so that needs no message.

| Other option | Why not |
|---|---|
| Start the sweep a fixed 10 s late | An idle cluster would wait for nothing, and its sockets' close hooks with it. |
| Let the rush begin with the first adoption | We built that first. The recheck starts before the lease ends, and had sent 946 to 1,366 of a test's 1,500 actors by then. The sweep had taken all of another's 300. |
| Search the route cache for the former home | It takes milliseconds on every gateway, at the worst moment. |
| Void the hosts' confirmations, so that only called actors are copied again | The first read of each awake replicated actor would wait a round trip. That is several percent of the survivors' calls, and so their p99. It also needs both SDKs. |

**What it costs.** While a failover is under way, a holder's replicated actors may answer reads on one copy for 10 s longer. A flood of calls to actors that fail over is bounded only by its window.

## Figures

These ran in this order on 32 cores that did nothing else, at scale 0.25, with the nodes' folders on one virtual disk. All but the second have a million actors and shorter phases. Times are in seconds.

| Build | Workload | `recovery_s` | Last slow call of the failover itself | `declared_recovery_s` | Survivors' p99 before; failing over; failed over; declared, ms |
|---|---|---|---|---|---|
| 0.3.0 | A loss | 5.2 | 5.2 | 8.2 | 21; 118; 31; 142 |
| New | A loss, with 10 million actors | **79** | under 5 | 20.5 | 33; 169; 172; 128 |
| 0.3.0 | Users reconnect | 45 | 7 | 24, and 11,548 failures | 89; 288; 60; 360 |
| New | Users reconnect | 4.8 | 4.8 | 20, and 2,148 failures | 19; 116; 91; 148 |
| 0.3.0 | A brownout first | 5.2 | 5.2 | 9.1 | 70; 252; 30; 129 |
| New | A brownout first | 4.2 | 4.2 | 19 | 21; 110; 60; 118 |

**The size does not slow the failover itself.** With 10 million actors it was over within 5 s. Then 295 calls were slow 25 to 31 s after the loss, and 49 at 78 s. The cluster wrote 290 to 520 MB/s, and that disk takes about 450 once a large setup has used its allowance.
**The last run had 2,185 violations,** and we had failed to print their kind.

The next runs had the folders in memory. Some also had an early form of the standby's two streams. No call to a survivor's actor failed after the loss, and no replicated write was lost.

| Build | Workload | Steal, s | `recovery_s` | `declared_recovery_s` | Survivors' p99, as above | Violations |
|---|---|---|---|---|---|---|
| New | A brownout first | 21 | 4.3 | 6.8 | 21; 115; 29; 63 | 1,866, all of P5 |
| New | **A loss, with 10 million actors** | 205 | **4.3** | **8.0** | 24; 67; 58; 73 | 0 |
| With two streams | A loss | 63 | 4.3 | 6.2 | 24; 58; 29; 59 | 0 |
| New | A loss | 5 | **27** | 7.2 | 15; 47; 32; 86 | 0 |
| With two streams | A brownout first | 1 | 4.2 | 5.6 | 16; 49; 27; 69 | 0 |
| 0.3.0 | A brownout first | 22 | 5.9 | 11.4 | 22; 128; 30; 99 | 5,456, all of P5 |
| `85e448d4` | **A loss, with 10 million actors** | 6 | **4.2** | **6.9** | 17; 38; 44; 49 | 0 |
| `85e448d4` | **The same** | 2 | **4.3** | **6.1** | 17; 46; 38; 45 | 0 |

That last commit also has the two streams, all sweeps on the budget, and new ways to place leaders and to send frames.

So the 79 s was the disk, and the 12 to 29 s may have been too: we never ran 0.3.0 with 10 million actors. The violations, which 0.3.0 has too, are refusals after the brownout's cut has healed, [as below](#the-old-homes-return).
The 27 s is 32 calls in the two seconds after the declaration, when the holder's own callers had a p99 of 500 ms. In the new builds' two brownouts some calls waited over a second before the loss, which `recovery_s` does not count, and 1 and 0 of the survivors' calls failed.
The changes were not timed one by one, except in the tests.

**Twice the usual p99 is missed,** at 2.7 to 3 times in the worst phase with 10 million actors, and up to 5.7 in the shorter runs. Three things stand in the way.

- For a second after the loss, replicated calls in the holder wait for their dead standby. That second has a p99 of 800 ms.
- After the declaration the nodes use 22 of the 32 cores, against 15 before the loss, and the hosts and the load take most of the rest. That is what an adoption costs, and [a takeover](takeover.md) would cut it.
- **The budget lets the sweep go until calls are half as slow again.** In the 15 s after the failover, 0.3.0 had a p99 of 31 ms, and so has the new build with a million actors. With 10 million the sweep probably outlasts the run, since it also adopts the actors that have never run, and the p99 stays at 38 to 58.

## The old home's return

After a cut of 90 s the old home refused its own actors' calls for 6 s, which breaks P5. That was at scale 0.04, with the whole cluster on four cores of a busy machine, and gave 4,707 violations.
Its profile shows why. To learn that one of its actors has left costs a home about 300 µs, since it turns the state into a copy. The news comes by two ways, and both brought hundreds at a time, so one frame held the leader for a tenth of a second.

| Way | Share of the leaders' time | Change |
|---|---|---|
| Whole copies from the neighbour whose standby it is, each with its binding | A half | That is the sender's backlog. |
| Pages of the others' feeds | An eighth | A page is learned eight bindings at a time, on the budget. |

The second change alone does not help: the next run had 7,340 violations. [The bug is still open](bugs/returning-home-refuses-its-own.md).

## Calls that were waiting for the declaration

A client that meets a cut [tries twice more](cut.md#what-to-do-with-a-doomed-call), after 2 s and after 7.7 s. So the calls that wait when a loss is declared come back over the next 7 s.
We tried one more attempt, half way. At scale 0.03 the last of them then came back after about 4 s, but `declared_recovery_s` went from 3.4 to 4.7 s. That is one pair of runs: two more pairs lost most of their cores to other tenants.

It was not kept. Those calls need the same adoptions as new ones, and adoptions are what is short, so a call that comes back sooner only takes another's turn. After a heal it would also raise the flood that the rule is there to prevent.
It is worth trying again once an adoption is cheap.
