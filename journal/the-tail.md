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
