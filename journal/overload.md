# Overload, and a hot actor's neighbours
<!-- topic: Speed -->

[Admission control](admission-control.md) has since replaced the client's valve and brake, and the gateway's valves for transit and Saves.

**Every real run here was on a 32-core machine that was very busy with other work** (load averages of 80 to 360 on the 18 cores used), and most are single runs.
They show collapse or its absence, and little finer. The control law was tuned in simulated time: `go test ./internal/base/limiter -v`.

## Too much load

Nothing was refused until 32,768 requests were waiting in one lane. Long before that, attempts timed out and were repeated, heartbeats waited behind calls,
shards held elections, and each election repeated every attempt under way. `workloads/overload.json` shows it. We sent all of it from one datacenter,
and pinned that one's five processes to one core, which carried 13,000 to 24,000 operations a second as the other work came and went:

    jq '.phases[0].weights=[1,0,0,0,0] | .phases[0].locality=1' workloads/overload.json > east.json
    bin/berth dev --dir D &
    jq '.processes[] | select(.dc=="us-east") | .pid' D/cluster.json | xargs -n1 taskset -apc 31
    bin/berth bench east.json --scale 0.06 --cluster D/cluster.json

| 39,000 a second for 12 s | Answered a second | Failures | Afterwards | Leaders lost | Largest node |
|---|---|---|---|---|---|
| Before | 10,000, then none from the seventh second | timeouts | 6 s behind, 9 s later | 30 | 227 MiB |
| After | 8,000 to 24,000; 17,000 on average | all `overloaded` | normal in the second second | 10 | 147 MiB |

Refusals took 376 ms at p50 there, with the generator itself up to 739 ms late. To take the machine's noise out, we gave one part a fixed cost with a sleep,
and offered 5,400 a second:

| The slow part | It allows | Before | After | Refusals at p50 |
|---|---|---|---|---|
| Each node, 1.2 ms a call | 2,950 | 158 (at twice these rates) | 2,390 | 90 ms |
| One of two hosts, 0.8 ms a call | 4,200 | 2,435, and still failing 9 s after | 3,870 and 3,990 | 15 ms |
| That host's processors, 2 ms a handler | about 4,400 | not run | 4,350 | 13 ms |
| The disks, 2 ms a KiB | not known | not run | 2,100, but 88 leaders were lost | 2 ms |

The first and last rows are from before the last two fixes below. With those, and a node that carries each frame on one thread, slow nodes gave 2,690 a second
(refusals 0.7 ms at p50, answers 125 ms), the slow host 4,170 (4 ms, 14 ms), and slow disks 1,925 (1 ms, 448 ms; 83 leaders lost). Each was normal within 2 s.
The sleeps were temporary edits: where a node sends a call to a host, where a host reads one or runs its handler, and in `raftlog.Write.Run`.

### What to measure

- **A count of waiting requests** was what we had. It cannot tell overload from slow handlers, a dead host or an ocean.
- **The wait as the gateway sees it** includes the handler. So each reply now says how long its sender held it, and the rest is distance and queues.
  The least of that over 100 ms is high only while a queue stands, as in CoDel. The least ever is the distance.
- **A signal from the node's sockets** was designed and not built. A node can see only as far back as its receive buffer, and the rest of the queue is in the client.
  The client sees all of it, with the same valve, and what it refuses costs the cluster nothing. An HTTP caller has no such valve.

### What to do about it

A limit on requests under way slows arrivals as soon as answers slow. A share to refuse would act a whole wait late, so we did not build that.
In simulated time, at twice a server's capacity:

| | Near | 150 ms away | A tenth of handlers take 2 s |
|---|---|---|---|
| Each answer moves the limit by the excess over a fixed time | busy 100% | 63% | 85%, and a queue of 2.5 s at first |
| The cut is spread over a whole wait, and overtaken answers are ignored | 100% | 100% | 100% |

The queue now peaks at about 0.5 s, and settles near its target of 50 ms. Five times the capacity peaks at 1.2 to 2 s.

What went wrong on the way:

- **A wait that refusals do not shorten,** such as a disk that has slowed, drove the limit to its floor for ever. Now a valve at its floor tolerates the wait:
  200 ms more costs 4 s of refusals, and a second more 21 s. Opening it outright let sixteen valves on one queue outbid each other, up to 2 s.
  With a tolerance that fades, they stay under 0.5 s after 20 minutes.
- **Shutting at the target** refused a tenth of `storm.json` at scale 0.03, at a load average of 290. A valve now shuts only 100 ms past it. At scale 0.01 and a load average of 160,
  `storm.json` had 851 refusals, all retried, and no failure; `failover.json` had no refusal by a gateway and no failure.
- **A slow host still collapsed,** in two runs of three. It answers in bursts, a second or more apart. Answers to attempts that had been given up on were not timed, and within
  a burst most answers counted as overtaken, so the valve shut too late and the host's queue outlasted its lease. Both are mended, but some calls still wait 3 to 6 s at the onset.

### Retries

A gateway no longer repeats a call while it knows of a moving queue ahead of it. The Go client earns one retry of `overloaded` for ten requests,
and saves up about a second's worth, which hides a brief shutting. A request that may have taken effect is exempt from the budget and from the client's valve.

### What a review found

Each in simulated time, and each now a test.

- **A node could crash.** A call that ended while a lost host's attempts were being repeated could end others in its line, which were then looked up and not there.
- **A line kept the bodies of calls that had timed out in it,** uncounted: 200 MB where the bound saw 2.
- **A call to a frozen host was not repeated** while a valve that all hosts share was shut. Now it is, once later calls have passed it.
- **A burst was held against the next.** The limit followed the draining queue down, and an idle server then refused over 90% of a second burst of 3 s of work.
  A round in which nobody asks for room now lifts the limit. The figures for overload hardly moved. Any other traffic through the same valve defeats this.

The simulator makes too few calls to fill a line. With `minPlaces` at 1, 600 seeds held every promise.

### Not done

An actor with a 5 ms handler, offered twice what it could do, answered nothing from about the twentieth second: each call reached it with no time left.
A line, like the host's queue before it, was bounded by a count and not by time. Now each reply shows how long the actor takes over a call, and one that would spend
half of its time behind the others is refused. The time in line would not have done as the measure, since a lost host lengthens that too.
At first one reply was believed, so a single pause, as for a wake, looked like a slow actor and had the next calls refused. Now the replies must also have been slow in two spans running.

Control frames have no priority: they only find shorter queues, and leaders were still lost on a starved core and on a slow disk.
Waking actors has no valve of its own. Overload over HTTP was not measured.

## Refusing at once

Refusals took 0.13 to 1.2 s at p50. We timed them by who refused, with a temporary edit of the generator. The client's own took no time, but were under a third.
The rest had first queued for 0.15 to 0.4 s to be read by a node: the client's valve lets that queue stand, and a gateway's valves shut sooner.
And the generator ran late even with cores to spare, with the client's [sweep](cut.md) at a quarter of its profile.

So a gateway now says when it is *full* for every key. Once that has failed a request that could afford no retry, the client's *brake* for that shard lets through
little more than the gateway has been taking. Refusals for one actor or one host do not set it, so their neighbours do not pay. Nor does anything that the retry budget hides.

Nodes and hosts had 4 cores of a busy 32-core machine, and the generator and proxy 12 others. The machine's host took 33 to 240 s of CPU time in each run, so **these are single, noisy runs.**
Populations were half of the file's, and the last three rows had shorter phases around the overload.

    bin/berth dev --dir D &
    jq '.processes[].pid' D/cluster.json | xargs -n1 taskset -apc 0-3
    taskset -c 4-15 bin/berth bench workloads/overload.json --scale 0.15 --concurrency 1024 --cluster D/cluster.json

| Offered 98,000 a second | Answered a second | Refused by the client | Refusals at p50 and p99, ms | Timeouts |
|---|---|---|---|---|
| Before | 30,800 | 31% | 154, 1,759 | 20 |
| 12.5% of headroom, as much again for each quiet 50 ms, off after 0.5 s | 32,300 | 59% | 11, 1,606 | 12 |
| **5%, 2%, 1.5 s; and a full way to a host counts while the shard's valves are shut** | 35,000 | 77% | 17, 1,255 | 0 |
| -2%, 1%, 2 s; the same | 31,800 | 78% | 1, 1,607 | 0 |

The first brake looked good until the machine had a quiet minute. At 1.35 times the capacity it then changed nothing (129 ms against 131, and 48,700 answers against 48,200):
a valve refuses in bursts, and the brake opened between them. The tighter one was not run at that load. At 79,000 a second, refusals took 153 ms at p50 with the first and 12 ms with the one we kept;
both answered about 34,500, and were normal in the third second. The tightest was slower to recover.

The tail remains. A quarter to a third of refusals still come from a node, after 0.1 to 0.4 s at p50, and the first second's are retried.
Next we would shorten the queue that the client's valve allows while a brake is on. An HTTP caller has no brake.

## A hot actor

    bin/rivals hot --binary bin/berth --apart --rate 3000 --callers 4096

`--apart` showed who suffers. With 4,096 callers, the median write took 4.6 ms at a neighbour that shared neither the hot actor's host nor its node,
11 ms if it shared either, and 34 ms if both; alone, 3 to 4. A median that high is a queue and not a pause: each Save releases thousands of replies,
thousands of new calls follow, and a neighbour's frame waits behind them at every hop.

| Tried, while neighbours alone took 5 to 12 ms | Hot writes a second | Worst neighbours' writes, p50 and p99 |
|---|---|---|
| As it was | 35,000; 25,000 | 63, 177; 90, 191 |
| `GOGC=1600` | 26,000 | 83, 262 |
| Saves of 64 KB, not 1 MB | 12,000 | 45, 119 |
| 512 calls at the host, the rest in a line at the gateway | 14,000; 15,000 | 32, 86; 30, 101 |
| 256 | 14,000; 12,000 | 17, 54; 19, 53 |

The line won. A fixed number of places ties the rate to the disk's speed, so a key gains places beyond 256 while its calls queue for under 2 ms on the way.
That is tested only in simulated time, since this machine was never so quiet. In calmer minutes, and with replies that ride with their Save:

| Alternating, twice | Hot writes a second | Worst neighbours' writes, p50 and p99 | The same, alone |
|---|---|---|---|
| No line | 43,500; 90,200 | 32, 89; 13, 34 | 5.4, 19; 3.1, 10 |
| **From 256 places** | 26,300; 28,900 | 6.1, 16; 5.4, 22 | 3.7, 12; 3.0, 8.1 |
| From 512 | 24,600; 20,800 | 13, 53; 15, 49 | 4.3, 16; 3.5, 14 |

So the line costs the hot actor up to two thirds of its rate. Before replies rode, it made 16,000 to 23,000. To run without a line, raise `minPlaces` in `internal/gateway/line.go`.

## A client that stalls is not a cluster that is behind

A 30-minute run at a tenth of the peak was clean for ten minutes. Then the machine's host began to take half of its CPU time, and half of all operations failed.
**I blamed the client's valve, and was wrong:** the report showed 83 refusals, and a generator whose one sender had fallen ten seconds behind.

But the guess could be tried, by stopping the generator for 300 ms of every 400, at scale 0.02. Answers that lay unread meanwhile did look like a queue, and the backlog was then sent against
a limit that had just been cut. The client now times waits on a clock that stands still while the process does, and lets a queue of 200 ms stand, not 100.
In two pairs of runs on that starved machine, 136 and 10,859 operations failed before, and 0 and 1,092 after. We did not find who refused the rest.
