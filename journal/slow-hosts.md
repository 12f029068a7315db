# Hosts on slow machines
<!-- topic: Speed -->

## The problem

[At full size](second-runs-at-full-size.md) two hosts' machines had 13% of the calls and 60% of the slowest. Their handlers took microseconds, so [spreading](spreading-busy-actors.md) saw no load.
The other rule, three times the median round trip, only kept new actors away, and is blind when two of a datacenter's three machines are slow. Spreading also ignored a host's size.

## One figure

A host's load is its concurrency, plus its calls a second times its *lateness*: how much longer work waits for it than for a good peer. That is Little's law, applied to the wait that a move could save.
Its fair part goes by its capacity. Steps, errors and the minute's stay are as before (`shard/home/level.go`).

| What shows lateness | Verdict |
|---|---|
| The node's pings | They only keep new actors away, at three times the median. A node sees its own trouble in them, and its busy connections wait for [slots](coalescing.md), so each shard would have emptied its own share. |
| Each call's round trip, at the gateway | The same bias, and each node sees only its share. |
| The kernel's figures for steal and pressure | Only on Linux, and blind to a blocked event loop or a frozen process. |
| **How late the host's ticks come, plus its handlers' wait for a thread** | Built. It is the same for every node and in every SDK, and needs no new timer. There are only ten ticks a second, so a delay of 8 ms takes about 8 s to be sure of. |

Only the first and the last were built.

| Choice | The option that lost, and why |
|---|---|
| Only the wait beyond a good peer's counts. | With the whole wait, every host at full size would be loaded, and each with a hot key would shed its neighbours for no gain. |
| A good peer is at the first quartile. | The median is slow when most machines are. |
| The waits between two heartbeats are one sample. | One pause makes hundreds of calls wait, and would pass for a sure thing. |
| Tasks and streams count by the delay that they cause, and by their parts. | Counted as running handlers, a thousand idle streams would drown the calls' figures in their noise. |
| A host that was slow reports less capacity for minutes. | Once it is well it looks underused, and would be given the same load back. The host remembers that, since most shards' leaders [do not read its heartbeats](idle-sessions.md). |
| Capacity is only measured. | At first it began as `GOMAXPROCS`. The conformance suite then failed: a Go host of four cores kept its actors from a Python one, though their handlers only waited. Cores also mislead where many hosts share them. |
| A host regains capacity only [below the load that made it slow](hosts-that-come-to-rest.md). | By time alone, two small hosts were filled and emptied again every two minutes, which moved 362 of 900 actors in five. |
| A slow host is taken to bear two thirds of what it had. | It otherwise hovers at the edge of slowness. In the hour after the first two minutes, the case below moved 1,354 actors with all of it, 1,071 with four fifths, 436 with two thirds and 660 with half. Each is one run. |
| A pool moves 512 actors a step for each node, those called twice first. | 200 slow hosts that each gave up a fifth would move 13,000 actors a second, where a datacenter wakes about 740. |

**Wrong guesses.** At first long pings took actors away too. They outlast a host's trouble by 8 s. So when four Python hosts joined two that were overloaded, one of those went on giving, and stayed at 0.6 of the mean in two runs of two.
Without that, two runs had 0.79 to 1.19 from 30 s after the join, and no actor moved twice. The build before this page had 0.73 to 1.21 in one run.
A step was charged each actor's concurrency with the call that had just ended. For an actor that is called every ten seconds that is five times too much, so steps ended early.

## Measurements

`workloads/slow-hosts.json` with `--hosts-per-dc 6`, on four cores of a machine whose load average was about 40. Two hosts freeze for 40% of the time, 20 ms at a go. One run each, and no call failed.

| | Slow hosts' part of the calls, 30 to 45 s on | p99 over floor in the first 30 s, ms | From 30 to 45 s |
|---|---|---|---|
| Before | 45% | 55 | 57 |
| With the wrong charge | 11% | 44 | 31 |
| **Now** | about 2% | 38 | **2.4** |
| With no slow host | | 2.3 | |

The first step came after 8 s, and half of a host's calls had gone 6 s later.

**At full size** there were two runs of `a9d4c8a9`, whose capacities still began as cores. On those machines that makes no difference. Their steal differed from that of the run without the rule, so no gain in latency can be given.

| Stolen from the worst hosts' machine | Actors moved in its datacenter | In the other four | Its part of all calls, which was 7% |
|---|---|---|---|
| 18 to 33%, beside one with 17 to 26% | 689 | 704 | Unchanged |
| 56%, for 30 s, beside 2 and 15% | 34,000 | 93 | 4% over those 30 s |

So it leaves ordinary steal alone, and acts on a bad machine with no call failing meanwhile. That machine still had 39% of the slowest reads, and its generator ran on it too.
In that run a third of the hosts were then killed, and that datacenter alone refused 62,448 calls. It had 16 shards where the other run had 80, and two slow machines of three. Whether the moves made that worse is not known.

On the simulated clock (`internal/shard/slow_hosts_test.go`):

| Case | Result |
|---|---|
| Two of six hosts are slow; four of six | They keep 2% of the calls; 4%. No actor moves twice, or back when they are well. |
| Hosts of 2, 2 and 8 cores, where an even split would overload the first two | Those settle at about half of their cores, and [come to rest](hosts-that-come-to-rest.md). |
| One host of one core beside two of eight | It keeps 5% of the calls, which is a third of its core. |
| All are slow; one pauses for 0.7 s every 20 | Nothing moves. |

## What is left

- A bout of steal that lasts under 15 s is over before much has moved.
- Hosts of one machine are each judged alone. Together their samples would be sure sooner.
- A host whose link is slow, and whose cores are not, keeps its busy actors.
- A Python child that is late by under 100 ms shows only in its handlers' times.
