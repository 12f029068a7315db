# One budget for a node's background work
<!-- topic: Speed -->

## The problem

After a cut of 90 s at full size, a quarter of the world's operations failed, for as long as the run went on. The standby copy's backlog took half of each leader's
time, Saves waited behind it, gateways saw the wait and refused calls, and the copy took the time that the calls had given up. Only calls were ever held back.

There was no lack of pacers. A scan rested for 10 ms, another for 25, 50 or 100. The copy had prices and debts, recoveries had a window and a headroom, and `lead.Pace` stretched some
of those rests by up to eight times. Each knew one shard and one kind of work, so a node that led eight shards had eight of each. And a fixed rest is too long on an idle node.

## The design

A node has one rate, in seconds of work for each second (`base/budget`). Pure code sees one type, `lead.Job`, and asks for its next step with `Term.Background`.

| Question | Choice | Why |
|---|---|---|
| What is watched? | How long Asks and Saves wait in a leader's inbox, and Saves for their commits | It is what gateways cut calls by. It includes the followers, whose logs take the background's writes too. Pure code already has it, so the simulator runs the same controller. The wait for a worker of the loop would have missed a slow follower |
| Which statistic? | The 90th percentile of each 100 ms, with one sample for each turn | A step holds up only the calls that come just then, so the median hardly moves |
| When are calls late? | At 1.5 times the usual delay plus 3 ms, or once a queue of 40 ms stands | See below |
| What is charged? | The step's time by the clock, and 20 ns for each byte that it wrote | Time by the clock includes steal and reads of the disk. The price of a byte is a guess from a write's profile. It only sets the floor and the shares, since the rate follows the delay |
| How is the rate shared? | After each step, an account rests for the cost times all weights, over its own weight and the rate | It needs no queue and no wake-up across threads. A share that goes unused is not handed on, but the rate then rises |
| What about debt? | It raises a job's weight from 1 to 8, and the floor from 0.05 threads to 0.3, for each four cores | A backlog that is overdue must end even if calls are refused for it |

**The usual delay is learned only while the background is near its floor.** Otherwise the background's own harm becomes usual, and the allowance ratchets up.

**A standing queue is late however usual it is.** An overloaded gateway holds the wait steady by refusing calls. A controller that only compares with the usual delay would
then see no harm, and would take the place of every refused call. That is the collapse that we began with.

## Standing aside

A node's own calls do not show all the harm. Two neighbours log what it writes, and its commits need only the quicker one. And the floor for overdue work held even while calls were refused. [After a cut](bugs/returning-home-refuses-its-own.md#the-trace-at-full-size) both mattered.

So a gateway calls `Yield` while it has calls in its admission queue, or while its shard's leader, on whichever node, reports a wait of 180 ms. Leaders were sending those reports already. The rate is then 0.005 threads, which leaves each job a step a second.

| Question | Choice | Why |
|---|---|---|
| For how long? | 10 s, which come back three times as fast | That outlasts a cut's repeats. A longer queue is not the background's doing |
| Why not from 80 ms? | Not tried | Stolen cores cause such waits all the time, and a queue has 2 s of room after 180 |
| What never stands aside? | Flushes, compactions, and a standby's backlog once it is overdue | The first two would stop the calls' own writes. The last is data at risk |
| What follows? | Debts count again over 10 s | A floor that is too high would otherwise use up the time for yielding |

The cost is that sweeps, feeds and young backlogs can pause for 10 s in any overload, whatever caused it.

## What is on it, and what is known

The standby's backlog is on it at both ends, and so are the sweeps that `lead.Pace` used to stretch. `Pace` is deleted. [The store](#the-store) is on it too. So are backups and exports. Moves are not.

The budget has been measured alone only for the store. With [the copy's two streams](two-streams.md), one cut was caught up in 11 s with no refusal, where 0.3.0 took 53 to 60 s and refused over 130,000 calls.
At full size [the heal of a 90 s cut](first-runs-at-full-size.md#through-the-faults) failed 1.7% and then 3.6%, beside 2.6% before any fault.

Two things went against it. With the sweeps on the budget and the old sender, seed 5477011707827699311 failed, and it passes with the two streams.
And in the simulator a recovered actor rose from 63 packets to 76 when the sweeps moved, perhaps since shorter steps make smaller batches. That was not traced, and the ceilings on cost accept it.

## The store

Flushes and compactions went at twice the rate of the writes plus 8 MB/s, whatever calls saw, and a goroutine polled Pebble twice a second for that. Reclaiming space rested for half of the time. Both pacers are deleted (`store/state/pace.go`).

| Work | Is charged | Has a debt | Does not rest |
|---|---|---|---|
| A flush | Its sorting by the clock, and 8 ns for each byte that it writes | Once the buffers are a sixteenth over their size | At a quarter over, or beside a snapshot |
| Compactions | 8 ns a byte | From 10 layers in level 0, or while a scrub or a short disk waits | Beyond 16 layers, or beside a snapshot |
| A snapshot, at both ends | By the clock | Always | Ever: [pacing them lost](catching-up.md#why-snapshots-are-not-paced). Other work makes room for it |

**Flushes and compactions are patient.** While they have no debt their rests do not raise the rate. Otherwise each flush would speed up until calls were half as slow again, and gain nothing by it.

**What it gains by itself is not shown.** One datacenter and its standby ran on four busy cores of a shared machine, with a real disk, in turn. No call failed, and the CPU for an operation was the same within 2%.

| p50 and p99 overhead, ms | Their own pacer | The budget |
|---|---|---|
| The peak's mix with half of the calls writing, both builds with [folding](keeping-writes-out-of-pebble.md) | 41, 216; 41, 215 | 31, 176; 33, 195 |
| Payloads of 1.5 KB, both without | 17, 109; 44, 239 | 34, 211; 35, 199 |

The machine's load average went from 190 to 310 during the second row, so that shows nothing. No run sent a snapshot, or was long enough for compactions to have a debt.

## Backups and moves

**A backup rests as each answer tells it,** as the archive does, and is overdue after 10 s. Its default of 32 MB/s is gone, and `--rate` stays for an operator's own link. Its effect on calls and on its own length has not been measured. A node of 0.3.0 tells it no rest.

**Moves keep their own pace.** A moving actor is stopped, so its callers do wait for its pages. At the budget's first rate those would go at about 10 MB/s, not 64. Only a large actor's first rounds are background work.
That pace protects the next home's log, which the old home's budget cannot see. To replace it, each page's answer would need a rest, and the window a rule like the backlog's. That is more code than the pacer, and was not built.
