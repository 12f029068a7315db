# What a create costs
<!-- topic: Speed -->

## The problem

A create cost about 290 µs over five nodes, where half of etcd's cost would be 243. A profile of one node under `bin/rivals creates` had two large parts, and the rest was flat.

| | Share of the node |
|---|---|
| Reading the store, to learn that a new key has no binding | 35% |
| Inserting into memtables: a vote, the binding, and the vote's deletion | 17% |

Both were misses of the processor's cache, in the skip list of a 64 MiB memtable. We had suspected timers, closures and clones: all allocation together was 7%.

Everything here ran on a **very busy** 32-core machine, with the disks in memory.

## The result

`GOMAXPROCS=2 bin/rivals creates --binary bin/berth --callers 2500 --measure 6s`, three times in turn:

| | Before | After | After, on the store's new write buffer |
|---|---|---|---|
| µs of the nodes' CPU for a create | 253, 323, 275 | **191, 186, 186** | 166, 151, 176 |
| Creates a second | 13,717, 14,131, 10,833 | 15,671, 17,338, 14,961 | 21,979, 21,680, 21,506 |

At 500 creates a second wake-ups are the cost, and nothing here changed it much.
etcd was not run beside these. The runs are short, so they see few compactions.

**With three nodes in a datacenter the gain in CPU does not show.** `creates.json` at scale 0.2, cut to 8 s of get-or-creates alone on 20,000 actors, cost 502, 606 and 503 µs a create before,
and 468, 551 and 536 after. The machine was starved of cores, so the waits are poor evidence: at p50, 234, 154 and 371 ms over the floor before, and 143, 83 and 104 after.
That build still had the rising slots described below. In its profile memtable insertion was 26% of a node, sockets 23%, and the leaders 17%: only a leader reads, and all three replicas write.

## Not reading for a new key

A leader keeps a Bloom filter of the keys that have a binding (`shard/directory/filter.go`). Filling it at an election would take a scan of 2.5 million keys at full size.
So each read that finds nothing scans 128 more, and the filter speaks only for keys that the scan has passed. A shard that creates nothing pays nothing,
and one of full size is done after 20,000 such reads. It grows by adding layers, so nothing is scanned twice.

Over a million new keys beside 2.5 million bindings, 4.6% still read the store, those 20,000 included. The filter took 8 MB. Reading fell from 35% of a node to 3%.

## Where votes are kept: no change in the end

Only a scan reads votes, so they need not be stored by key. We tried each layout once. Runs differed too much to compare their CPU,
so this is the time in memtable insertions for each second in the leaders' own code, from the same profile.

| Votes are stored | |
|---|---|
| By key, as before | 0.92 |
| In slots that are used again | 0.93 |
| The same, and never deleted | 0.59 |
| In slots that only rise | 0.44 |
| Nowhere: unsafe, to show the limit | 0.28 |

We expected reused slots to win, having the fewest keys. But a memtable keeps every write, so a slot that is used again is as random a place as any.
Rising slots got three quarters of what there was to get, and brought a create down to 173, 162 and 143 µs.

**They were taken out again.** The store was meanwhile getting a write buffer in front of Pebble. On that, a create cost 137, 118 and 161 µs with slots, and 135, 129 and 162 by key.
The buffer with none of this page's changes cost 165, 173 and 139 in the same turns, at about four fifths of the rate.

Keeping the vote in the binding's own record was not built: it is still two insertions at a random key, and a new leader could not find what is in flight.

## Commits that nobody waits for

A voter's copy of a decision had a commit to itself. Now a batch that nothing waits for stays open for up to 20 ms, and leaves with the next that something does.
A question about that key is such a waiter, so it is answered after one commit at most, as before.

Commits for each create over five datacenters, beyond an idle shard's. They were counted on the stage of `internal/shard`, widened to five, where a commit takes 1 ms:

| Creates a second in one shard | Before | After |
|---|---|---|
| 8, a quarter of the peak | 9.9 | 8.7 |
| 31, the peak | 9.6 | 7.3 |
| 310 | 7.5 | 5.0 |
| 1,560, as in `creates.json` | 3.0 | 2.7 |

## The cache of bindings

It had not been shown to help. `go test ./internal/shard -run - -bench Lookup -benchtime 1000000x -cpu 1` takes questions to answers on a real store of one full-size shard,
with the peak's choice of keys. The times include the benchmark's own making of each question, and compactions left over from its setup.

| | µs a lookup | Reads of the store | Scanned by each garbage collection |
|---|---|---|---|
| No cache | 12.9, 13.1, 12.2 | 1 | |
| Decoded records, as before | 7.2, 5.6, 6.3 | 0.17 | 12 MB for each shard |
| **Encoded records, with no pointers** | **5.1, 4.9, 5.2** | 0.16 | nothing |

A hit now costs three allocations, where it had none. The cache is bounded in bytes; the old one counted keys, which may be a kilobyte each.

## How many batches to have in flight

A write waits to be proposed while two batches commit. `go test ./internal/shard/lead -run - -bench Batching` models one shard over a store that pipelines, in simulated time.
A shard has about 300 writes a second at a quarter of the peak, and 1,200 at all of it. Cells are the p50 and p99 of a write's wait in ms, and commits for each write.

| `smallInFlight` | 1 ms commits, 300/s | 1 ms, 1,200/s | 5 ms, 300/s | 5 ms, 1,200/s |
|---|---|---|---|---|
| 1 | 1.1, 2.5; 0.96 | 1.4, 2.7; 0.65 | 7.5, 13.6; 0.56 | 7.8, 13.7; 0.16 |
| 2 | 1.0, 1.9; 1.00 | 1.1, 2.3; 0.88 | 5.6, 11.8; 0.83 | 6.8, 12.7; 0.31 |
| 4 | 1.0, 1.8; 1.00 | 1.0, 1.9; 0.99 | 5.0, 9.8; 0.98 | 5.9, 11.5; 0.56 |
| 8 | 1.0, 1.8; 1.00 | 1.0, 1.8; 1.00 | 4.9, 9.3; 1.00 | 5.2, 9.9; 0.87 |

With slow commits, four in place of two saves 1 to 2 ms at p99, for 20 to 80% more commits. With fast ones it saves next to nothing.
The model makes commits free, and they are not, so it stays at two until a real run says otherwise. Votes and wakes have [since been let past](winning-back.md#votes-and-wakes-pass-saves).

## An idle cluster

The fifteen nodes of an idle `berth dev` used 0.75 and 0.66 of a core. With a leader's periodic writes and renewals only once a second, in place of four and two times, they used 0.59 and 0.55.
Three quarters of the profile is the scheduler and sockets. That is too little gain to cut into the leases' margins for, so they stay. [The wake-ups were cut later](idle-cost.md).

## Not done

Feed pushes still go one to a frame, and repeat the claim. Sending frames of every kind is 7% of a node, and parsing them 3%.
