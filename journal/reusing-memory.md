# Reusing a call's memory, and why that gains little
<!-- topic: Speed -->

## The problem, and a wrong guess

An operation made about 60 allocations, of 13 KB, while a bare model of the path took 13 µs in all. So we estimated that a call path which did not allocate would save 12 to 25 µs.

Profiles showed that this was too hopeful. At 33,000 operations a second in one datacenter, the gateway, its checks and the decoding of clients' and hosts' frames took 9% of the nodes' time, or about 6 µs.
The hosts took 15 µs, with the test actor and their system calls. Against the model's 13, **at most about 8 µs could be saved there.** Most allocations belong to Saves, Raft and the standby copy, and a third of all time is in the kernel.

## What was kept

**A gateway reuses its requests, and the messages and bodies that it passes on.** `internal/gateway/recycle.go` has the three rules. A plain call there now allocates only its short strings.

- Strings are never reused, since keys and IDs end up in leaders' tables.
- A request that has waited in a queue is not reused, since queues list finished requests until their turn.
- A recycled message is wiped at once, in production too. So a mistake shows in every test, and there is no mode to forget. The simulator uses the same code.

**A Go host** reuses its reply and its actors' records of work, and looks for no fence if the actor has none. A small table has no list of pages, and a search compares the keys' first eight bytes in place. That costs 8 bytes for each entry.

## Figures

We ran `peak.json` at a scale of 0.35 on 32 cores, with another binary in each of the five datacenters, and rotated them over five runs. The base was `5a85b8fe`.
**The hypervisor starved the machine,** whose processors waited 250 to 840 s in each run. The p99 overhead was 1 to 8 s in three runs, and the other two failed 476,000 and 1,311,000 operations. None had a violation.
So only ratios within a run mean anything. The worst run is left out, since its datacenters carried unequal loads.

| A host's µs in user space for each operation offered | Run 1 | 3 | 4 | 5 | Against the base |
|---|---|---|---|---|---|
| Without the host's changes | 21.1 | 14.5 | 22.8 | 25.9 | 0 to 10% more |
| The base, which has them | 21.2 | 14.2 | 20.8 | 24.4 | |
| Profile-guided optimization | 20.7 | 14.2 | 21.5 | 25.1 | The same |
| Huge pages, converted in the background | 20.7 | 13.8 | 19.9 | 23.6 | 3% less, but 1 µs more in the kernel |
| Huge pages, supplied at each page fault | 18.2 | 13.1 | 19.8 | 21.9 | 5 to 14% less |

A host makes 22% fewer allocations, of 17% fewer bytes, in each of those runs.

The method failed for nodes: one binary allocated 7 to 17 KB for each operation, depending on its datacenter, probably because some hold more standby copies than others.
**So the gateway's gain in time is not measured.** By the profile it is at most 2 µs.

## What lost

**Huge pages without a stall.** Asking for them [once stalled nodes](bugs/huge-pages-stall-nodes.md). We built a goroutine that nobody waits for, which converts one resident 2 MiB range at a time with `MADV_COLLAPSE`, only in a busy process, and then rests nine times as long.
A step took 5.7 ms at p50, so a GiB costs 3 s of CPU. In the runs above it had converted 4 to 50% of a host's memory, and cost more than it saved. After 41 s of load on the busy machine, a node took 36.3 µs in user space against its peers' 36.1 and 36.4.

**Huge pages at each fault** do gain. But a call's own thread then waits for the kernel to find and clear the page, and nothing bounds that.

**Profile-guided optimization** gained nothing, as [before](cpu-per-call.md).

| Rejected from the profile, without building it | The most that it could save | Why not |
|---|---|---|
| A flat table of routes | 1.3% of a node | The maps already hold no pointers, and a table would still miss the cache twice. |
| Bodies that point into the read buffer | 1% of a node | A gateway keeps a body for its retries. |
| One allocation for all of a frame's strings and values | About 1 µs | A key that is kept would keep its whole frame. |
| Reusing a host's request, call and context | 9% of a host | A program may keep its context or its body, and a late write must not reach another call. |
| Cheaper checks of a token | 0.2% of a node | |

## What is left

With 150,000 actors awake on each host, the collector takes 13% of a host, finding the actor 8%, and looking for a receipt 5%. Those are cache misses. In nodes, only fewer packets, syncs and thread switches can give much.

## An attempt to break it

128 Go callers in two datacenters had random bodies of 0 to 100 KB echoed, directly, after a Save, or by way of a second actor. A quarter of the calls had their context cancelled at a random time, and actors moved.
Meanwhile a node and a host were killed, others were paused, and in one run the datacenters were cut apart. Each caller compared each reply with its request, and again after its next call.

All of about 196,000 replies in three runs were right, and no call was ended by another's context. One run had the race detector in every process, and it reported nothing.
In that run four calls timed out around the node's kill, on four saturated cores. We did not record their keys. In the next run, the slowest calls were all in the busiest actor's queue.
