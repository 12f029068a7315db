# Admission control
<!-- topic: Speed -->

**Except for [those at full length](#at-full-length), all real runs here are single runs on 6 cores of a machine whose other cores were very busy** (load averages of 50 to 270). `docs/measure.sh surge`, `surge-http` and `surge-10` repeat them at full length.
The three nodes of eu-west shared one core, and its hosts another. The other datacenters and the generator shared four. The surge lasted 14 to 35 s, with one node frozen for part of it in the runs by the Go client.
Only eu-west's rate was raised, and populations were small. That core carried about 6,000 operations a second by the Go client, and 2,400 over HTTP.

## The problem

[The first design](overload.md) had a valve and a brake in the client, and valves for transit, Saves, creates and each destination in a gateway. Each counted requests, and let 50 to 400 ms of queue stand.
A node could refuse only after a request had waited behind those queues, so refusals took 2.4 s at p99. The simulator never reached any of it.

## What others do

- **Breakwater** (OSDI 2020) sizes a pool of credits by queueing delay, and hands them to clients. We kept the signal and the refusal in the client, but not the credits: a gateway would need state for each
  client of each shard, and with many clients a share is less than one request. A mark on replies, as in TCP's ECN, needs no state.
- **CockroachDB** queues work by tenant, and admits it by the scheduler's backlog and the store's health. We kept the queue and both signals.
- **"Metastable Failures in Distributed Systems"** (HotOS 2021) says to look for whatever makes a slow system do more work. We found six: see below.

## The design

[The package comment](../internal/gateway/doc.go) describes it. The rule is that **a request is either refused at once, or queued and then served.** Hiding a hiccup by retries makes some refusals slow. Hiding it by a queue does not.
It also makes a false alarm cheap, so one limit can act on every signal.

It replaced the client's valve, its clock that stood still in a stall, and its brake; the gateway's valves for transit and for Saves; and two rules that exempted namespaces from those.
The valves for each destination and for creates stayed, since they isolate a queue that others do not share. So did a hot actor's line, and the hard bounds on memory.

## What we tried, by the Go client

| Offered 8,000 to 13,000 a second | Answered a second | Refusals at p50 and p99, ms | Timeouts |
|---|---|---|---|
| The first design (offered 5,200) | 4,300 | 4, 480 | 0 |
| The signal is the least trip to a host, with a target of 10 ms | 4,000 | 52, 9,600 | 1,680 |
| Plus the time that commits take; 40 ms; marks on replies | 4,850 | 3, 4,900 | 0 |
| Plus a bonus for small limits | 5,500 | 0.3, 4,800 | 0 |
| 80 ms; shedding lasts 10 s and not 1 | 5,300 | 0.3, 57 | 0 |
| A quarter of a long queue is always under way | 4,600 | 0.3, 192 | 0 |
| **A tenth of it; a window does not grow after a mark** | 5,100 | 0.2, 2.6 | 0 |
| **The final design at full length** (`docs/measure.sh surge`: 12,100 for 60 s) | 5,000 | 0.3, 28 | 0 |

| Offered 58,000 a second for 30 s | Answered a second | Refusals at p50 and p99, ms | Refused by a node |
|---|---|---|---|
| As above | 4,500 | 0.4, 1,600 | 40,000, or 2.5% |
| **Shed as soon as the wait to be read is long and rising, or the client is already throttled** | 4,900 | 0.5, 930 | 22,000, or 1.4% |

Neither had a timeout. A node's refusals at ten times are slow, since they are of the backlog that forms in half a second, at the onset and again when a shard changes its leader.
In a surge of 60 s they should be under 1%, but that has not been measured, and here the generator itself was 140 ms late at p99.

- **My first guess was that a saturated node shows in the trip to a host.** It does not: the least trip stayed under 10 ms while commits took 500. Raft's traffic is what waits.
- **A target of 40 ms was too low** for three processes on one core. Some shards' limits sat at the floor while others' were a hundred times higher, and requests left in their queues were refused after 4.8 s.
  Limits are still uneven. One limit for the whole node would even them out, but would let one slow shard hold back the rest.
- **Replies come in bunches,** so a window that grew whenever 50 ms passed with no mark outran the marks, and the node made 3% of the refusals.
- **Other datacenters failed nothing, but their latency could not be judged here.** Their p99 rose from 130 to 630 ms, on four saturated cores that they shared with the generator.
- **After the frozen node thaws,** it catches up on the same core, and throughput is 50 to 70% for about ten seconds. The averages include that.

## Over HTTP

| Offered 4,300 to 4,800 a second | Answered a second | Refusals at p50 and p99, ms | Timeouts | Recovered in 5 s |
|---|---|---|---|---|
| As the fourth row above | 260 | 8,000, 9,900 | 52,000 | no |
| The wait for a processor is a signal; sockets are checked less often after stalls | 1,000 | 1,200, 9,600 | 15,000 | no |
| A queue that hardly moves cuts the limit by a quarter | 1,900; 1,900; later 620 | 45, 4,800 | 0; 0; 99 | yes |
| **Requests take turns with the event loop** | 1,700 | 550, 2,900 | 0 | yes |

Those runs froze no node. With one frozen, a third of the requests queued in the generator for a connection to it. After the thaw its accept backlog held only connections whose callers had given up,
and serving those kept the backlog that long. Timeouts here include those at the frozen node.

| Offered 4,800 a second, with a node frozen | Answered a second | Refusals at p50 and p99, ms | Timeouts | Normal after |
|---|---|---|---|---|
| As above | 1,800 | 1,300, 5,800 | 41,000 | over 7 s; 9 s in a run at full length |
| A long accept backlog closes such connections unread | 1,900 | 400, 9,700 | 33,000 | over 7 s |
| **The caller also [avoids nodes that are not ready](slow-nodes.md),** and other changes had made writes cheaper | 3,100 | 1,900, 8,800 | 7,600 | 2 s |

So **recovery within 5 s depends on the HTTP caller.** One that keeps queueing requests for a frozen node has ten seconds of them to work off afterwards.

**The target of 50 ms for a refusal is missed over HTTP.** `net/http` and its system calls took about 130 µs for each request, refused or not, which at twice the capacity is 60% of the core.
Every request that waits makes its caller open another connection, which costs more. Without turns, refusals were quicker at p50, but in one run of three the loop starved and commits took 9 s.
We chose to protect the loop.

### Further attacks

These runs all [serve calls without `net/http`](http-calls.md), refusals included. The core then carried 3,500 a second, so each run offered eu-west 7,000 a second for 30 s.
The generator had three cores to itself, and the other datacenters shared busy ones. **Two runs of one binary differed by a factor of two in throughput,** so every run is listed.

| No node frozen | Answered a second | Refusals at p50 and p99, ms | Timeouts |
|---|---|---|---|
| Cheaper refusals alone | 1,600 | 580, 6,300 | 3,900 |
| Also refuse on arrival while the wait for a processor is over 20 ms | 2,500; 2,400; 1,600 | 110 to 220; 4,300 to 6,500 | 0; 0; 370 |
| That, and new connections keep their whole budget on a crowded node | 2,300 | 190, 3,200 | 0 |
| **Refuse while that wait is over 150 ms** | 2,800 | 140, 3,800 | 0 |

| One node frozen for 12 s | Answered a second | Refusals at p50 and p99, ms | Timeouts at that node, and at the others |
|---|---|---|---|
| Cheaper refusals alone | 2,300 | 470, 8,200 | 5,400; 2,000 |
| 20 ms | 1,300; 1,300; 2,600 | 240 to 660; 4,500 to 8,500 | 5,700 to 10,000; 0 to 1,800 |
| **150 ms** | 1,500 | 940, 7,400 | 800; 3,800 |

Every run was normal within 3 s. **Refusals still miss 50 ms, and with a frozen node, requests time out at the others too.**

- **The limit alone could not keep a node responsive.** Twelve gateways at their floors still admitted enough to fill a third of a core, so 10,000 requests stood waiting for a processor.
  Refusing on arrival leaves about 2,000 under way. A threshold of 20 ms measured no better than 150, and failed a seed of `TestSurges`.
- **The p99 is the first two seconds, and those after a thaw.** Each request that waits makes its caller open a connection, and a new connection waits up to 9 s for the strangers' budget before its request is read.
  Giving newcomers four times the budget halved the worst wait in one run. We did not keep that, since the smaller budget is what protects established callers from a flood.
- **In between, refusals take 200 to 700 ms at p99, and that is the node's doing.** A probe on a connection of its own waited as long. We suspect garbage collection on a third of a core, but have not shown it.
- **The generator matters too.** When it shared four cores with the other datacenters, it was 3 s late at p99. With three of its own it was 50 to 400 ms late, which alone is over the target.
  We did not measure its wait for a connection separately.
- **A canned refusal was not built.** Under overload the whole handler, with its token check and its JSON, was 13% of the node's CPU time, and system calls were 30%.

The next attack would be to keep callers from opening thousands of connections, by HTTP/2 or by a shorter burst for HTTP. The second would cost the promise about stalls:
at 1,900 a second, freezing a node, a host and then all three nodes for a second each now fails nothing, where it had 2,900 requests refused.

By the Go client, 12,200 a second with a frozen node then gave 4,700 answers a second, refusals in 9.7 ms at p99, and no timeout.
A run at ten times showed nothing: its generator fell over 10 s behind, for a reason that we did not find.

## At full length

These are single runs of `35c5ee0e`, on a 32-core virtual machine that ran nothing else. The three nodes of eu-west shared one core, and one was frozen for 25 of the surge's 60 seconds. No run had a violation.

| `docs/measure.sh` | `surge` | `surge-10` | `surge-http` |
|---|---|---|---|
| Offered to eu-west, a second | 12,200 | 60,900 | 7,000 |
| Answered, on average | 8,500 | 6,900 | 4,200 |
| Offered, as a multiple of that | 1.4 | 8.8 | 1.65 |
| Answered in the worst second | 4,400, the first; then 5,400 | **1,800** | **1,600** |
| Refusals at p50 and p99, ms | 0.2, 5.6 | 0.3, **97** | 23, **2,384** |
| Timeouts | 0 | 0 | 6,827, all at one node |
| The last failure, in which second after the surge | 1st | 5th | none after it |
| Local calls' p99 in another datacenter: before and during, ms | 14.4, 10.6 | 6.9, 7.7 | 4.9, **10.2** |
| Largest node, MiB | 872 | 1,278 | 1,092 |
| The generator's lateness at p99, ms | 1.3 | 1.9 | 0.9 |
| Steal, s | 971 | 7 | 2 |

- **The surges were smaller than twice and ten times.** The scales suit a core that carries 6,000 operations a second, and this one carried more. So `surge` does not prove the target at twice; a scale of 0.04 would test it.
- **Refusals miss 50 ms** at ten times, and over HTTP.
- **Throughput falls after the frozen node thaws,** while it catches up on the same core. At ten times it fell from about 10,000 a second to between 1,800 and 5,600 for 17 s. Over HTTP it fell from about 6,000 to about 2,000 for as long. That is well under 80%.
- At ten times, answered requests' p99 was still 150 ms in the fifth second after the surge, and under 60 ms from the seventh.

## What amplified load

1. Hosts repeated Saves every 400 ms. In the simulator a datacenter never recovered from that.
2. Gateways repeated Asks every second, and then ignored the first answer.
3. After each stall of 50 ms, a node polled all of its HTTP sockets. When saturated it stalls all the time, and that took 10% of its CPU time.
4. Thousands of HTTP goroutines starved the event loop.
5. Clients went on earning retries in a lasting overload, and the benchmark's HTTP caller had no budget at all.
6. A long accept backlog spent the node's time on callers that had gone.

## In the simulator

In a seed of `TestSurges`, one datacenter's nodes take 8 ms over a Save and 0.8 ms over any other frame, in order. It is offered 2, 4 or 10 times what it can carry. It must answer 80% of that,
fail nothing except by a refusal, and be normal 5 s afterwards. Then it is overloaded again amid the seed's faults, and every promise is checked.
At ten times, all callers have windows. When a third had none, refusing them left only 56 to 70%.
A node stays slow until its backlog has drained, which may be after the fault that the checker is told of has ended. In one seed of a trial design that took 12 s, and the refusals counted as violations.
