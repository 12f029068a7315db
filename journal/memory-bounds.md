# What grows in a node and a host
<!-- topic: Speed -->

This list missed a leak, and many of its bounds have been replaced: see [the memory budget](memory-budget.md).

## The problem

In one 30-minute run a node went from 249 to 360 MiB, and was still rising. A leak would look the same as a cache that fills slowly.

## What fills

The store's replay shows the same shape with nothing else in the process. We printed Pebble's block cache and the live heap as it ran, once, on a busy 32-core machine:

    go test ./internal/store/state -run - -bench Peak -benchtime 1x -scale 0.05 -minutes 40

| Minute of traffic | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 |
|---|---|---|---|---|---|---|---|---|
| Block cache, MiB | 90 | 187 | 247 | 276 | 180 | 229 | 278 | 225 |
| Live heap, MiB | 71 | 78 | 73 | 73 | 75 | 71 | 77 | 73 |
| Largest memory so far, MiB | 258 | 376 | 430 | 464 | 475 | 475 | 484 | 484 |

The cache may take 288 MiB, and fills only as fast as blocks are read. A compaction then empties part of it. The node of the long run had not yet reached the level at which this stops.
That is the likely cause, and not proof: no real node has been watched for long enough to level.

## The list

We read every map, queue and list that a node or host keeps. Sizes in bytes are from the types, and the collector may double whatever is on Go's heap.

| In a node | Grows with | Bound |
|---|---|---|
| Pebble's block cache | blocks read | `cache_mb` (256), and 32 MiB |
| Pebble's open files | data | 2,000 |
| Buffers of applied writes | writes | flushed at 64 MiB; no more is taken at 128 |
| Index of the log, 24 B an entry | commits | the log: 12 segments of 16 MiB, or 64 while a peer is behind. Tiny commits fill it slowly, and make it largest. |
| Cache of bindings | keys read | 16 MiB and its maps, for each shard led |
| Filter of bindings | **keys ever created** | 2 to 4 B for each key of a shard led |
| Routes | keys called | 90 s, and 262,144 for each shard |
| Awake actors | keys called | until the host reports sleep, or its session ends |
| Sessions, and valves for hosts | hosts | a lease; a connection |
| Catalog | **methods ever deployed** | a string each |
| Requests, lines, streams, sockets | load | 32,768 and 64 MiB; 8,192; 4,096; 65,536; for each shard |
| Inboxes and send queues | load | 32,768 frames for a shard; 48 MiB for a connection |
| Versions in flight, reads, marks | creates and changes | until decided; 3 s; 1,024 changes for each shard |
| Pages of moves and loads | state | 48 pages for a shard and one for each move; a load keeps only keys |
| Remains, arrivals | destroys, moves | 15 s; the key's next version |
| Outboxes, rings | sockets, alarms | while followed or holding posts; 8,192 for each shard |

| In a host | Grows with | Bound |
|---|---|---|
| Actors and their state | keys called | until they sleep. **One actor's state has no limit.** |
| Ended generations | sleeps | a little over 4 s |
| Receipts | writes | 30 s, or 10 minutes if kept; 8 million for each shard |
| Calls | load | 8,192 and 32 MiB for an actor; 32,768 and 128 MiB for a shard |
| Handlers that outran their deadline | bugs | 1,024 for each shard |

Nothing grows with time alone, so nothing was changed. The three in bold follow the user's data or code. One entry can linger: if a wake's first page is lost and no call follows it,
the home holds that actor for awake, and its host has never heard of it, until the next call or the end of the host's session.
