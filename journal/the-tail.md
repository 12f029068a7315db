# Two causes of slow calls, and neither sets the p99 overhead
<!-- topic: Speed -->

The p99 overhead was [no better at scale 0.25 than at 0.35](when-cores-are-short.md#the-result), and [no better at 0.1](waking-on-packets.md#what-it-gains) either. So much of it could not be queueing behind other calls.
We found two other causes. Removing them shortened the tail on six cores, **but on 32 the p99 overhead is as it was.**

## Fifteen nodes on one clock

We took the slowest fiftieth of each kind of operation, and sorted them by when they were due, modulo 250 ms and a second. That was one run of `docs/measure.sh one-dc 0.1` on six cores, which were 60% used.

| | Share of the slowest that fell in one tenth of the 250 ms |
|---|---|
| Writes | 70% |
| Reads | 56% |
| Get-or-creates of known keys, which reach no host and no disk | 52% |

Of the 25 worst moments, 22 were a multiple of 500 ms apart. A write then took 10 to 17 ms, where its median was 1.8.

To [make idling cheaper](idle-cost.md), periodic work runs at multiples of its period on the machine's clock. So twice a second all fifteen nodes renewed leases, committed, ticked Raft, sent copies and measured their files at the same instant.
No part of that stands out in a profile of those instants. The fault is that they coincide.

Each datacenter's nodes now put their clocks forward by 60 ms more than the last (`node/phase.go`). A clock's readings already meant nothing to another node, so every timer follows, and no protocol code knows of it.
**This helps only where datacenters share a machine,** as in `berth dev` and `berth bench`. Separate machines have always had different phases.

Two soak tests aim a burst at a sweep of votes. They now add their datacenter's phase, and so lead the sweep by as much as before.

## Busy workers never yielded

The runtime takes a processor from a goroutine that has had it for 10 ms, and its monitor thread then wakes some sixty times, 20 µs apart at first. A worker yielded to prevent that, but only on its way to sleep.
A busy one goes from pass to sync to pass, and seldom sleeps. Yielding more often [had lost](when-cores-are-short.md#what-lost), since `runtime.Gosched` waits in the global queue and wakes another thread.

A worker now yields at most once a millisecond, before it polls, syncs or sleeps, and does so in its own processor's queue (`base/loop/yield.go`). That takes a function which the runtime does not export, but promises to keep.

One run went round the settings, with 1.25 s for each. Times are p50 and p99 in ms, and a create's are over the floor. Each row has 5 to 8 s, so take a p99 as a hint.

| | Read | Write | Create | Nodes' cores | Threads waiting | Thousands of switches a second |
|---|---|---|---|---|---|---|
| **32 cores, 6 stolen; scale 0.42, an interval of 1 ms:** before | 8.6, 58 | 32, 90 | 43, 114 | 13.2 | 26 | 104 |
| After | 6.8, 47 | 26, 76 | 34, 102 | 12.6 | 14 | 74 |
| **32 cores, 8 stolen; scale 0.25, no interval:** before | 5.4, 23 | 14, 38 | 27, 68 | 12.9 | 28 | 121 |
| After | 5.1, 33 | 14, 55 | 28, 92 | 12.1 | 23 | 82 |
| **Six cores of a busy machine; `one-dc 0.2`:** before | 1.8, 11 | 5.1, 21 | 10.4, 29 | 2.98 | 10.0 | 69 |
| After | 1.4, 7.7 | 3.9, 16 | 8.5, 22 | 2.97 | 8.4 | 66 |
| **The same; `one-dc 0.1`:** before | 0.68, 8.7 | 1.8, 13 | 4.7, 12 | 2.35 | 4.0 | 60 |
| After | 0.71, 5.5 | 1.8, 10 | 4.7, 23 | 2.40 | 4.3 | 57 |

## Both together

`05205302` and `4687de77` ran `AWAKE=10000 GOMAXPROCS=4 docs/measure.sh one-dc 0.15` alternately, on six cores of a **busy** machine. Nothing failed, and no answer was wrong.
Fifteen nodes on six cores collide harder than on 32, so this flatters the phases.

| Three runs each, ms | Before | After |
|---|---|---|
| p99 overhead | 20.6, 21.2, 364 | 15.4, 15.9, 11.5 |
| Local read, p50 | 0.91, 1.03, 2.32 | 0.86, 0.83, 0.78 |
| Local read, p99 | 8.7, 10.1, 138 | 5.8, 5.7, 5.6 |
| Local write, p50 | 2.7, 2.9, 9.9 | 2.5, 2.3, 2.1 |
| Local write, p99 | 16.9, 17.0, 357 | 11.1, 14.5, 10.3 |
| µs an operation | 307, 294, 297 | 307, 314, 302 |
| Steal, s | 0, 0, **32** | 0, 2, 3 |

The same two builds ran `docs/measure.sh load 0.25` alternately on 32 cores that did nothing else. Nothing failed there either.

| Three runs each, ms | Before | After |
|---|---|---|
| p99 overhead, which creates set | 24.9, 21.7, 19.2 | 21.9, 21.4, 21.2 |
| All operations, p99 | 14.7, 14.7, 11.3 | 11.0, 13.1, 11.0 |
| Local read, p50 | 2.15, 2.14, 1.82 | 1.51, 1.91, 1.76 |
| Local write, p50 | 5.73, 5.96, 5.07 | 4.32, 5.38, 5.07 |
| Local write, p99 | 17.7, 17.2, 13.1 | 12.8, 15.1, 12.6 |
| Create, p50 | 10.1, 10.7, 9.6 | 8.7, 10.2, 9.9 |
| µs an operation | 231, 218, 228 | 227, 217, 222 |
| Steal, s | 22, 40, 14 | 4, 34, 17 |

Calls look a tenth faster, but their times follow the steal. In the third pair, which had about the same, the gain is 0 to 4%.

**What the phases gain by themselves is not settled.** Within one run on 32 cores, with 6 stolen, a create's p92 went from 44 to 34 ms, but its p99 from 57 to 60. Within one on six busy cores they gained nothing, and another was spoiled by a stall.

## What lost

Each is one setting of the run of `one-dc 0.2` above. Without any, the nodes took 2.97 cores, a write 3.9 ms at p50, and a create 22 at p99.

| Option | Nodes' cores; write; create | Verdict |
|---|---|---|
| A phase for each node | 2.90; 3.6; 20 | Within the noise, and an idle datacenter's nodes would share no syncs. |
| Eight processors for each process | 2.94; 3.9; 24 | No gain. |
| No interval, but one batch in flight, and syncs 1.2 ms apart | 2.84; 4.9; 21 | 4% of the CPU for a millisecond on each write. |
| No interval, but leaders and the store run only every 0.8 ms, unless for a create | 2.83; 5.2; 21 | The same, for a second kind of queue in the loop. |
| Behave as if cores were short, with an interval of 0.5 ms | 2.36; 8.9; 21 | A fifth of the CPU is more than the gap to 0.1.0, but it gives back all that [waking on packets](waking-on-packets.md) gained. |

## Still open

- **What makes a create's p99 twice its median on 32 cores.** We sorted the slowest operations there only in runs that lost 6 cores or more.
- **The [suspected loss in an HTTP surge](when-cores-are-short.md#the-result) is neither confirmed nor mended.** Two surges of 72 s on one core of a busy machine changed the setting every 2 s.
  Without urgent tasks and the rule of one worker, 8% more calls were answered in the first, and 6% fewer in the second. With the new yield it was 12% more, and 5% fewer. The generator was 65 to 160 ms late at p99.
- **Under steal, threads wait while cores are idle.** In a trace at scale 0.3 with 9 cores stolen, 8.7 were idle during the average wait of over a millisecond. We believe that the kernel will not wake a thread on a virtual core that is not running.
- The highest scale within 25 ms was not measured again.
