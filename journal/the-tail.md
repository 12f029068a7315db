# What sets the tail at a quarter of the peak
<!-- topic: Speed -->

The p99 overhead was [no better at scale 0.25 than at 0.35](when-cores-are-short.md#the-result), and [no better at 0.1](waking-on-packets.md#what-it-gains) either. So much of it could not be queueing behind other calls.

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
