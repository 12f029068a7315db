# One memory budget for a node, and one for a host
<!-- topic: Speed -->

## The problem

On 35 machines under heavy writes, nodes of `282ff26` held 12 to 24 GB, and one was killed at 32 GB. [An earlier list](memory-bounds.md) had found a bound for everything, so we made the list again from the code.

| In a node | Was bounded | Now |
|---|---|---|
| **Repeats of a Save that wait for a commit** | **not at all** | Dropped. The first one's answer does for all. |
| **Other answers that wait for a commit** | **not at all** | 65,536 for a shard, after which its leader is congested |
| Batches in flight | 16 for each shard, of 1 to 9 MiB, each held about three times | the share `commits` |
| Send queues | 48 MiB for each connection, in two buffers and a sealed copy. Only peers that had been stuck for a second shared a bound. | `sends` and `links`, by the buffers' capacity |
| Requests at gateways | 64 MiB for each shard | `requests` |
| Other nodes' bulk frames in inboxes | 32,768 for each shard, of any size | `inboxes` |
| Hosts' frames in inboxes; partly read frames; slow WebSockets | 320, 160 and 640 MiB, whatever the machine | `inboxes`, `reads`, `sockets` |
| Routes; bindings | about 32 and 24 MiB for each shard | a share each, divided by the shards |
| Block cache; write buffers | `cache_mb`; 128 MiB and a flush | a share each |
| Awake actors, undecided claims, connections, WebSockets | by hosts, by a valve, by open files, for each shard | refused when the pressure is tight |
| Requests' own overhead, streams' unread parts | for each shard | counted in `requests`, and refused when memory is exhausted |
| The filter of bindings, 2 to 4 B a key | not at all | the same. It adds to the pressure, and nothing shrinks it. |
| Packets that wait for the store | 64 MiB for the node | the same |
| Pebble's compaction buffers and table metadata, and malloc's waste | not at all | measured, and taken from the heap's limit |
| Garbage | as much again as all that is on the heap | the heap's limit |

Decoding copies every field, so no frame pins a read buffer. Raft's entries do share the packet that they came in, until they are applied.

## The leak

A host repeats an unanswered Save every 400 ms. The home saw that a repeat changed nothing, and wrote nothing, but it kept the whole Save until the next commit in order to answer it.
A leader counted as congested only with 16 batches in flight. Each actor has one Save in flight, so once commits stall few new bytes come, and the leader may never get there.
Commits stall for long, with no election, when all three replicas are behind with their flushes. That is what heavy writes do.

To reproduce it we built both versions with a flush that hangs until it is released, and sent one datacenter of three nodes 3,000 calls a second, nine in ten writing about 3 KB.

| Resident MiB of one node, seconds after its memory began to rise | 0 | 10 | 20 | 30 | 40 | Largest of any node |
|---|---|---|---|---|---|---|
| Before | 314 | 1,085 | 1,458 | 2,097 | 2,350 | 2,673 |
| With a budget of 1 GiB, and 64 MiB buffers as before | 340 | 617 | 625 | 571 | 651 | 747 |

In the heap profile from before, 416 of 911 MB were decoded Saves, and 132 MB the lists of waiters. With a budget of 4 GiB, 485 of 576 MB were the write buffers and 11 MB were Saves.
That is one cause, and it grows with the load and the length of the stall. We have no profile from the 35 machines, so we cannot say that it was the only one there.

## Options

| | |
|---|---|
| Only the runtime's soft limit | It bounds garbage. With too much live it spends half of the CPU on collecting, and the process still grows. |
| Count every byte | A count in every table of every pure package, which is wrong as soon as someone adds a field. The earlier list shows how easy it is to miss one. |
| Only measure the live heap | It is known only after a collection, which is too late for a queue that fills at the network's speed, and it cannot say whom to refuse. |
| **Shares for the large queues, and measured pressure for the rest** | Chosen. A queue refuses at once and fairly. What nobody counted still stops new work. |

Pressure has two levels of refusal on a node. With only one, idle connections or awake actors could fill the heap, and requests would then be refused for good.
So what lasts is refused first, and only what passes can reach the level at which requests are.

A host has only the pressure. Most of its memory is its user's: locals, decoded state and handlers, none of which the SDK can size. The sizes of actors' states only decide how many are put to sleep.
The Go host finds the least recently used with a histogram of idle times, when it needs to. A list in order of use would cost every call two pointers' updates and every actor 16 bytes.

A send queue is charged by its buffers' capacity and not by its length. The capacity is what takes memory, and it changes seldom, so an ordinary frame touches no shared counter.

## The collector

With room to spare, a sixth of the heap's limit, up to 512 MiB, may pile up between collections. We did not turn the collector off up to the limit: a small cluster would then fill a laptop, and the
pressure would be found out only when no room was left.

These are 20 s of CPU profile each, under `agents.json` at scale 0.03 with nodes of 4 GiB. The machine was badly overloaded by other work, and the samples are few, so only the direction is certain.

| Share of the profile in marking, assists and sweeping | Before | After |
|---|---|---|
| A node | 3.9% | 2.6% |
| A host | 11.1% | no sample |

The largest node held 851 MiB instead of 257, and the largest host 386 instead of 88.

## Wrong guesses

- We expected the send queues to be the leak. They were large, but a connection that falls 4 s behind is closed, which bounds them in time.
- The first pace let half of the free room be allocated between collections. From just below the level at which actors are put to sleep, that reaches the level at which a host refuses them. Now a collection comes before that. In a run of each, neither refused anything, and the host peaked at 201 and 179 MiB of 256.
- Refusing every new connection under pressure would have shut out `/readyz` and `/metrics` just when they matter.
- An evicted actor of a TypeScript host kept its state for up to 30 s, through its timers, so putting it to sleep would have freed nothing in time.

## What it holds to

| | Budget | Largest resident | Without a budget |
|---|---|---|---|
| `TestNodesKeepToTheirMemoryBudget`: 512 KiB writes, one and then two nodes frozen, 150 clients that never read | 512 MiB | 360 | 617 |
| `TestHostsKeepToTheirMemoryBudget`: 500 MiB of state on one Go host; on one TypeScript host | 256 MiB | 178; 183 | |
| States of 100 KB to 1 MB and payloads of 30 to 250 KB, a node frozen and then killed: nodes; hosts | 512; 256 MiB | 459; 220 | |

The simulator also has seeds in which hosts run short of memory among all its other faults (`TestHostsShortOfMemory`). 1,200 of them passed.
In others nodes do (`TestNodesShortOfMemory`). Either shortage counts as trouble in its datacenter, so these seeds check safety and recovery, and say little about P5.

In the last run of the table half of the calls were refused as `overloaded`, and every promise held. The machine was overloaded, and we did not find out how many of the refusals were for memory.
With half the rate, a third of the share of writes and no fault, a host with more state than room woke 100 actors a second, put as many to sleep, and failed no call.
