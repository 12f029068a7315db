# Seeing where a call's time goes
<!-- topic: Speed -->

## The problem

On 35 uneven machines a local write took 88 ms, and 1,677 at p99, where four bare round trips took 36 and 159. The benchmark's report could say that much only of the write.
To learn that nine tenths of it was spent crossing links, and that 90% of the slowest calls passed through one node, took a patched build, a watcher on each machine and a script that joined their logs.
That patch recognised a call at each hop by weakening the hash of its idempotency key, so it could never stay. The table is needed again after every large change.

## The options

| | For | Against |
|---|---|---|
| Each process logs sampled events, and a script joins them, as the patch did | No change to messages | It needs an identifier that survives every hop, and every machine's files. It gives nothing to a caller. Any call with a retry or a shared Save fell out of the table. |
| OpenTelemetry spans, which Berth has | Standard | They need a collector, and clocks that agree to well under a millisecond. They end at the host: no span covers a Save, an inbox or a send queue. |
| Histograms of each stage in each process | Cheap, and always on | The p99s of stages do not add up to the p99 of a call. They cannot say what the slowest calls waited for. |
| Only `held_us` and `saving_us`, which every reply has | Works with old nodes | Four stages, with the commit hidden among two links. It is the fallback for hosts that time nothing. |
| **A sampled call carries a `Timing`, which each process fills in on the way back** | One record for each call, which adds up exactly. No common clock. A caller can be shown it. | A field in four messages, and a few lines in five packages. |

Only the last was built. The others were judged by what they cannot show.

A link's stage is a round trip less all that the other end has accounted for. So the two directions are not told apart, and the wait until a socket is read counts as the link's.
A process counts from the start of its turn, so the rest of a long turn before a frame is queued counts as the link's too.

**The wait in a send queue** is known only after the frame has been encoded. Reporting it in a later frame would miss the last reply's. So `queued_us` has a fixed width and comes last in the encoding,
and the connection adds to those four bytes as it takes the queue. A test fails if a field is ever numbered after it.

## What it costs

A call that is not timed pays for a few comparisons, and allocates nothing more. These are five alternate runs of each microbenchmark on a shared machine, whose noise is far above any difference.

| ns, lowest to highest | Before | After | Allocations |
|---|---|---|---|
| A call through the gateway | 1,023 to 1,657 | 1,190 to 1,586 | 3 and 3 |
| A read in the host | 1,631 to 2,143 | 1,605 to 2,140 | 2 and 2 |
| A write in the host | 5,629 to 6,548 | 5,922 to 6,394 | 13 and 13 |

## `Server-Timing`

Every call over HTTP is timed, so there the host is not asked. A full `Timing` would have it allocate for each call, and TypeScript's generated codec leaves that message to the slow library.
The gateway divides the call by what every reply says anyway. That gained one number, `handler_us`, since the first thing that a user wants to know is whether the time was their own code's or a wait behind other calls.
The header has five parts and not the report's fifteen: a user can act on "the network", but not on which queue it was in.

## The rest of the table

- **The limit** comes from TCP echoes inside each datacenter, in the same seconds. They run in a process of their own. In the generator's, an echo would wait behind the load's goroutines, which would raise the limit and flatter Berth.
  Each machine has one connection to each of its neighbours, so a stalled neighbour delays only its own echoes. Each connection waits for its answer, so a stall yields fewer samples than it deserves. That errs towards a lower limit.
- **Cores, packets and disk** are the kernel's counters, read as each phase begins. They are of whole machines, so processes that share one all show the same.
- **Each node's latency** comes from the client's own record of where it sent a call. So all but the stages works with nodes of 0.3.0.

## Does it find a slow node?

Nine nodes and three workers ran as processes on four cores of a shared machine, at 4,100 operations a second. One node was frozen for 20 ms of every 40. This is one run, in ms.

| | No fault | With the slow node |
|---|---|---|
| A read: typical; the slowest 1% | 0.76; 12.3 | 0.51; 20.0 |
| Of that, from the client to a node and back | 0.28; 5.6 | 0.16; 15.7 |
| The share of the slowest reads that passed through that node, which had 12% of all | under 33% | 100% |
| A read over the limit, at p99 | 2.4 times | 7.9 times |

The typical read was quicker with the fault than without, which shows how much a shared machine varies from one phase to the next.

## What it cannot show

- A call that fails has no stages. The report gives each node's sampled failures beside its latency.
- The commit is one stage. It does not tell a follower's link from its disk.
- A TypeScript host does not time its Saves, so they appear as one stage.
