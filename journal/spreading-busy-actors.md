# Spreading busy actors over hosts
<!-- topic: Speed -->

## The problem

A host was chosen only at a wake, and an actor that is called every few seconds never sleeps. Two hosts of two cores got 260 calls a second of 20 ms each, a third more than they could serve, and four more were started.
A minute later those had none of the 300 actors, 27% of calls were refused, and the rest took 3.8 s. The aim was to be within a quarter of even in 60 s, with no failed call and nothing going back and forth.

## What to measure

| | For | Against |
|---|---|---|
| Awake actors | Already reported | A few actors have most of the calls. |
| The process's CPU time | The usual signal | It cannot be told apart by actor, or by host in one process. It misses a host whose handlers wait for a pool of connections. |
| Handlers' times, as gateways see them in replies | No change to the SDKs | Nodes would have to add up each other's figures. It misses alarms, and cannot know what a stop would interrupt. |
| **Concurrency: handlers' time for each second, in the host** | One figure for a host and for an actor, in any language. It soars when a host is short of anything. | A handler that only waits counts too. |

Go's host times a handler from when a thread takes it up. The turn's own time includes the wait for that thread, which at full size is a hundred times the benchmark's handler, and would have had it moving actors.

## Who decides

The home knows the peers, and the host knows the actors. So the home says how much should go (`shard/home/spread.go`), and the host picks which (`sdkcore/host/load.go`). It picks an actor as its call ends, which needs no search,
favours the busy ones, and finds no handler running. The stop is that of an idle actor, and queued calls go on to the next host as in a drain. No frame is new, and no promise rests on any of it.

A reschedule by the home, of actors that heartbeats name, lost on paper: between the heartbeat and the order an actor may open a stream, which the stop would break.

All shards work out the same step from the same heartbeats, and do not talk. The host takes one step in 2 s, whichever asks. Each shard draws the next host at random, weighted by its room, since they would otherwise all pick the emptiest.

## Noise

Forty calls a second give a figure that varies by 11% in 2 s, and five give 32%. Any fixed threshold either moves actors for ever or stops far from even. So a host reports a standard error too, from the squares of its handlers' times,
and a gap counts only beyond two of those. The average restarts after a step, so the error grows and the next step waits for better figures. That makes steps quick while the gap is wide, and slow near the end.

## What went wrong on the way

These were found with real hosts' cores and a real leader on a simulated clock (`internal/shard/busy_actors_test.go`).

- **An overloaded host gave up far too much.** It went from 160 actors to 30, where 50 were even. Its concurrency stays near its count of actors until the last of its backlog is gone, long after it could keep up.
  It now takes no step while it ends half as many calls again as arrive. It stops at about 65, and goes on from true figures.
- **The mean was useless while two hosts were at 150.** All four new hosts looked equally empty, and got from 45 to 65. They are now weighed against each other.
- **A tenth host stayed at 0.70 of the mean.** The other nine were each 3% above it, which is within their errors. Any host above the mean now gives its part of what the underused ones lack.
- **Actors moved twice.** A rule of a minute's stay only delayed that. A second move now needs the hosts to be more than about a quarter from even for 10 s, and avoids the host that the actor came from.
- **With real processes nothing moved at all.** Their program also had a replicated kind, which could not have woken in a lone datacenter, and that held back the whole host. It now holds back only that kind.

## Measurements

On the simulated clock, the load from 60 to 90 s after the hosts were added, over eight random runs of each:

| Case | The least and the most, of the mean | Actors moved, and the least that would do |
|---|---|---|
| Four join two that are overloaded | 0.82, 1.15 | 193 to 238; 200 |
| One joins nine | 0.83, 1.10 | 91 to 142; 100 |
| Two join one with six large actors | 0.91, 1.07 | 4; 4 |
| One joins one with 5,000 that are seldom called | 0.82, 1.18 | about 1,920; 2,500 |

In one of those 32 runs an actor moved twice within five minutes. Three equal actors on two hosts made one needless move in one run of eight. An even load, a light one and a burst of 1.5 s moved nothing.
An actor that filled a host lost all 69 of its neighbours within a minute, but for one in one run, and never moved itself.

With real processes on four cores of a shared machine, in one run, the first case had from 0.81 to 1.18 of the mean between 45 and 60 s. The median call took 27 ms, and none failed in that time.
Two TypeScript hosts whose handlers blocked for 10 ms got 250 calls a second over HTTP, and four joined. Refusals ended within 20 s. From then on the six had 0.79 to 1.19 of the mean in each 10 s. Of 300 actors 192 moved, and none twice.

## What is left

- Size, slow machines, tasks and streams came [later](slow-hosts.md).
- Actors with a task at work, a stream or bound sockets do not move.
- Memory is not evened out, only work.
