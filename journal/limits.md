# One tenant must not starve another
<!-- topic: Exposing it, and operating it -->

[The limits](../docs/operations/limits.md) are mostly plain. This is about those that were not.

## Who is refused in an overload

A [valve](overload.md) knows how much to let in, and not whose. We wanted fairness with nothing to configure, and no new lock or allocation for a call.
`TestTheNamespaceThatFloodsIsTheOneRefused` is the model that we worked on: one gateway, and one queue that serves 5,000 calls a second. A modest tenant asks for 1,000 a second, and a flood for 20,000. Then both flood.

| Step | Modest calls refused, of 5,000 | Two floods share |
|---|---|---|
| Judge a namespace by its own load times the number that are busy | 3,355 | 93 : 7 |
| Also let one with under an equal part past its host's valve | 420 | 51 : 49 |
| Instead let one with under half a part past every valve | 601 | 75 : 25 |
| Keep that, and have a host's valve leave out the wait that all hosts share | 408 | 51 : 49 |
| Measure that half against the recent crest of the load | 177, with a queue three times as long | 51 : 49 |
| **Let off whoever asks for little, up to half of the crest** | **0** | **50 : 50** |

We expected the first step to be enough. But each host has a valve of its own, which sees the shared queue too. The modest tenant's host's valve closed to shorten a queue that the flood's then filled.
The second step hid that, and on paper it never drains: two that flood take turns at having less.

What was left came in the flood's second second. Its first wave makes a queue of a second before any valve can know. While that drains, the modest tenant's calls pile up behind it, until they are most of the load.
Only the rate of asking tells the two apart then. That alone would be unsafe, since the few calls may be the costly ones, so it ends at half of a crest that fades: `TestAFewCostlyCallsCannotKeepAQueueLong`.

Then on real nodes with one thread each, made by `berth init`. The modest tenant writes 500 times a second. The flood is 8,000 callers that write 4 KiB, and pause 200 ms after a failure.
Each phase lasts 8 s. The machine has 32 cores and was very busy, which is what set the nodes' speed, so the two builds ran side by side, twice.

```
BERTH_SOAK=1 go test ./test/e2e -run TestAFloodStarvesNobodyElse -v
git apply experiments/variants/no-fair-share.patch     # for the second row
```

| First run, second run | Modest: failed, of 4,000 | p50, ms | p99, ms | Flood: served |
|---|---|---|---|---|
| Alone | 0, 0 | 3, 3 | 13, 16 | |
| A flood, without fair shares | **59**, 0 | 189, 78 | 851, 313 | 42,355, 83,100 |
| A flood | **0**, 0 | 184, 64 | 447, 277 | 48,543, 88,219 |
| A flood, held to 1,000 a second | 0, 0 | 13, 10 | 71, 142 | 9,005, 9,001 |

So fair shares keep the modest tenant served, but it waits in the flood's queues. A rate gives it most of its speed back.

Earlier runs, one after the other, were on a busier machine still. At a load of about 150, 724 modest calls failed without fair shares, and none with them. A rate then left its p50 at 127 ms,
since the node decoded 104,000 requests only to refuse them; such a refusal now sets off the Go client's brake. At about 200, **fair shares failed:** 112 calls with no rate, and 573 with one.
The first of the 112 was refused by its host's valve, which now spares a modest tenant too. The first of the 573 was refused by the modest tenant's own client, because the node was late in reading at all.
That is not mended: a node reads a flood's connections as readily as anyone's. We did not get so busy a machine again, and so do not know that the first is.
A first version of the test had both tenants in one process, and measured mostly that process.

Load counts requests under way, so a tenant with slow handlers looks larger than it is. And shares are for each shard, so a flood of one shard's keys is not weighed against others' calls elsewhere on the node. We have measured neither.

## A rate for each node, and not each datacenter

A datacenter's rate needs its nodes to talk, or to divide by their number, which is wrong for one hot key. A node's own is one compare-and-swap, and only for a namespace that has a rate.

## Sockets' pushes

They had no flow control, and share a connection with votes. Moving them to the bulk connection would have put them behind snapshots, and bounded nothing. Now a channel has a window of 2 MiB, which its pings open.
When it is full, followers fall behind and take turns at reading a page from the store. That replaced the old catch-up, in which each party asked again for 4 MiB at a time, and 256 could ask at once.
The price is a ceiling of 2 MiB in each round trip, about 14 MB/s over 150 ms, for one shard's actors at one node. We thought that the simulator's messages were too small to fill the window. Some of its seeds do, and showed that a mere burst now closed sockets ([bugs](bugs.md#where-backups-met-other-work)).

## What hosts have waiting

A leader's inbox took 32,768 frames from anyone, of up to 16 MiB each. So one host could fill a node's memory, or fill the inbox and have everybody's heartbeats and votes dropped.
A rate was no answer, since an honest host sends tens of thousands of Saves a second. We bound what *waits*: each namespace has by itself as many frames as all had together, and 256 MiB.
A frame is weighed by the length that it came with, and 128 bytes for each entry, since an empty one is 2 bytes long and takes 100.

Room is not enough, if a heartbeat then waits behind 32,768 Loads. We thought of a queue for each namespace, served in turn, but did not build it: it would change the order of
frames under every load, and the valves were tuned on that order. So there is still one queue, in which each sender has at most 1,024, and the rest wait behind their own. With no backlog the order is as it was.

We have no fair timing of it. On 8 cores of a machine at a load of 140, `workloads/overload.json` at scales of 0.02 and 0.03 failed 2,102, 54,843 and 60,592 requests with it, and 0, 43,152 and 4 without.
So we counted: in two more such runs, which were cut short in their sweeps, no sender reached 1,024 and no frame was refused. The order was therefore the old one, and we put the difference down to the machine.

This does not share out the disk. A leader with 16 batches in flight puts off all but heartbeats, whoever wrote those.

## The catalog, and slow sockets

Each namespace's part of the catalog had a bound, and the whole had none. Eighty full ones made a `Renew` of 38.6 MB, which no link would carry (`TestNoNumberOfNamespacesCanSwellARenewPastAFrame`).
A plain total would let the first 32 shut out all who come later. So a namespace may have a sixteenth of what is still free.

Adding up what waits for each socket would count a broadcast of 1 MiB to 20,000 of them as 20 GiB, and drop honest readers. So a message counts once, by a count of its holders.
That takes a lock, and so is done only for a socket with over 64 KiB waiting.

## Strangers

A cap on handshakes that refuses newcomers is the easiest way to shut a node: open that many, and say nothing. So a full lobby closes its oldest instead, once that has had a second.
Newcomers wait in the kernel meanwhile, so a crowd of honest clients loses nothing. That wait turned out to be an attack of its own, and [another rule](charging-before-parsing.md) has replaced it.
