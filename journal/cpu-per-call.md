# The work in user space for each call
<!-- topic: Speed -->

## The problem

At a quarter of the peak a node spent 115 µs of CPU on each operation, and a host 32. The target was 0.6 of that.
This page is about the part that is spent in user space, with no change to the protocol or to how writes are batched.

We charged each sample of a profile to the innermost function of Berth or of Raft. A node's time was divided as follows.

| | Share of a node |
|---|---|
| System calls | 39% |
| Libraries and the runtime: Pebble, TLS, the scheduler, the clock | 22% |
| Berth's and Raft's own instructions | 21% |
| Allocation | 7% |
| Maps | 6.5% |
| Copying memory | 2% |

Only one function had more than 3%: a read of one key from Pebble, at 5.4%. The rest is mostly cache misses in small pieces.
A lookup in a Go map follows four pointers, and few of them are still cached when the next request comes.

## How it was measured

The machine was overloaded by other work throughout, with a load average of 175 to 410 on 32 cores. So runs could not be compared with each other.
Instead each run was one `berth dev` cluster in which some datacenters ran the old binary and the others the new, under `peak.json` at a scale of 0.06 to 0.12.
We read each process's CPU time over 30 or 40 seconds. With one binary in all five datacenters, their nodes differed by up to 8%, so one run proves little.

## What was kept

Shares are of a node's or a host's samples, with both binaries in one run. Differences under 0.3% are within the noise.

| Change | Functions | Before | After |
|---|---|---|---|
| A binding is cached when it is written. It used to be dropped from the cache, and read back on first use. | `reader.Get` | 5.4%; 3.5% in a second run | 2.0%; 1.0% |
| A gateway keeps its newest 256 requests in a ring, and only older ones in a map. | The map's part of `start` and `Receive` | 0.9% | None, though `Receive` gains 0.2% of its own |
| A call keeps a pointer to its key's line. It used to look the line up three times and store it three times. | `timeLine` | 1.0% | 0.2%, though `place` gains 0.3% |
| The timers' heap holds the due times, so a comparison reads no timer. Timers fire in the same order as before. | `Set` and `Stop` | 0.9% | 0.3% |
| A write buffer adds keys to its map 64 at a time, or at the next read, and its lists grow by doubling. | `buffer.write` | 1.6%; 1.1% | 1.3%; 0.5% |
| A host finds pending calls in the actor's own work, with no map for a single call. | `admit` | 5.3% of a host | 2.3% |
| An actor's ID and key share one allocation. | `meet` | 5.3% of a host | 4.5% |

All together, as the mean µs for each operation of the datacenters that ran each binary:

| Run | Nodes, before | After | Change | Hosts, before | After | Change |
|---|---|---|---|---|---|---|
| 1 | 85.1 | 80.3 | -5.6% | 22.1 | 21.9 | -1% |
| 2 | 111.2 | 107.5 | -3.3% | 25.3 | 24.6 | -3% |
| 3 | 140.5 | 131.4 | -6.5% | 32.3 | 31.7 | -2% |
| 4 | 126.3 | 120.9 | -4.3% | 31.0 | 27.9 | -10% |
| 5 | 72.8 | 68.9 | -5.3% | 21.4 | 19.8 | -8% |
| 6 | 92.4 | 90.4 | -2.2% | 24.6 | 26.0 | +6% |

So a node saves about 4.5%. A host's gain of about 3% is within the noise. The cluster could not keep up in runs 1 and 5, and requests timed out. Those rows are divided by the rate
that was asked for, so only their ratios mean anything. No run had a violation.

The first change helps keys that were written in the present leader's term, as those of a benchmark's setup are. A new leader still starts with an empty cache.
The simulator's caches would now hold every binding of a run, so half of its shards are given a cache of a few records.

## What was not kept

**Profile-guided optimization.** We built with the merged CPU profiles of nine nodes, and ran that binary beside the plain one. Nodes took 133.3 µs against 131.4 in one run, and 119.6 against 120.9 in another.
That is no gain, and the build took almost four minutes of CPU. Inlining does not remove cache misses or system calls. It may be worth one more try on a quiet machine.

**Other ways to read one key from Pebble.** These were interleaved in a copy of `BenchmarkPeak`, at a scale of 0.3 with 12 million bindings.

| µs for a read | That finds its key | That does not |
|---|---|---|
| A new iterator for each read, as now | 15.4 | 4.5 |
| The same, bounded to the key | 16.6 | 4.7 |
| Pebble's own `Get` | 14.9 | 14.1 |
| One iterator for each shard, kept for 25 reads | 13.8 | 3.0 |
| As now, with blocks of 4 KiB in place of 8 | 15.4 | 5.0 |

Most of a read that finds its key goes to loading a data block that is not cached. A kept iterator saves 1.5 µs, but holds on to files and must be closed at each flush.
Smaller blocks save nothing, and take 6% more space for a binding.

**Rejected from the profile, without building them:**

| Idea | The most that it could save | Why not |
|---|---|---|
| Decoding requests, replies and Saves in place | 2% of a node | A key that is kept would keep its whole frame alive. |
| Fewer allocations in Raft | 2% | They are inside the library, which takes 6% in all. Version 3.7 allocates each field of a message, and copies each proposal. |
| A table of our own for routes | 0.5% | It would need its own growth and eviction, which must not depend on the secret hash. |
| Fewer readings of the clock | 0.5% | Leases depend on when the clock is read. |
| No map from a message's type to its kind | 0.2% | It would need a second list of the kinds. |

## A short run overstates what hosts cost

In a run of 28 seconds, 15% of the hosts' time went to page faults and 6% to collapsing pages into huge ones. A host lets up to 512 MiB of garbage build up, and had not yet touched that much memory.
With `--host-memory 1GiB` the heap stops growing sooner, and page faults were 1.5%.

## What to try next

User space has no large item left. System calls, and the fixed costs of a packet and of a batch, are more than half of a node's time, so the target needs fewer of those.
A node also divides its cache of bindings among all the shards that it holds, though it usually leads a third of them. Dividing it among those that it leads would help nodes with little memory.
