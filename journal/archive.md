# Keeping every actor's history

<!-- topic: The protocol -->

The only way back from a bad deploy was the last full backup. That lost every good edit since, had nothing of an actor that was made and destroyed that day, and cost the whole population each time.
[`berth archive`](../docs/reference/archive.md) stores what has changed each minute. `internal/ops/archive` says how it works, and this page says why.

## Finding what has changed

| Option | Verdict |
|---|---|
| Scan the placements for a later beat, as the standby did | The first proposal. Each pass reads the whole population, and a placement shows no destroy. |
| A table of changed keys, written with each Save | It survives elections. But every write pays on three disks, somebody must trim it, and it goes back in time with the disks. |
| Tap the standby's stream | A namespace may have no standby, and a slow bucket would hold up the copy that durability rests on. |
| **A set in the leader's memory, and a listing when that is missing** | Chosen. It stores nothing. A Save costs 4 ns with no archive and 18 ns with one (`BenchmarkSaved`). |

The listing has each key's version and the number of its state, and the archive compares those with its own index. That needs no beat, so it is also right after a loss of data, when states have gone back.
The price is one listing of a shard after each of its elections.

An actor that has left is read once from its new home. Without that, it could write in A, move to B just after B's pass, and be missing from A's next: the newest state would be older than both datacenters' last passes.

A leader proves its lead before each bundle, and not once a pass. The first version did it once. A deposed leader could then have sent a state that was older than the number which its successor had listed, and no later listing would have seen a difference.

A backup takes what old disks have of an actor that awaits its copy, and [an archive must not](bugs/archive-takes-old-disks-for-the-present.md).

## Large actors

Chunks are cut by the hashes of keys, and so are the lists of chunks. One flat list of a gigabyte's 32,000 chunks would itself be over a megabyte, in every pass.
That bounds what is stored, but the node would still read and send the gigabyte each minute. So the log also has the keys that a large actor's Saves wrote.

A list that is taken before the cursor opens can lack a Save that the cursor sees. To check for that and try again would starve a busy actor. So the first part is read as in any backup, and the list is taken with the question for the second. By then it can only have too many keys.

## The store

| Option | Verdict |
|---|---|
| An object for each actor's state | A request for each, and a listing to find one. 10 million puts for the first pass. |
| A backup's file for each pass, with an index | Finding one actor means opening up to 43,200 indexes. |
| Pebble's tables in a bucket | It needs a local manifest, and has no place for encryption or for two writers. |
| **Sorted runs of records, and packs of states** | Chosen. Folding rewrites only records. A lookup reads one block of each of a few runs. |

Records are ordered by shard first, so that one shard's listing reads only its own part. Each namespace has its own objects, so that deleting one needs no rewrite.

The one commit is the creation of the next head. A lease would need clocks, and a paused holder could still write. A server that ignores `If-None-Match` is found out by a probe.
A restore stores what it will overwrite in a series of its own. In the datacenter's series it would race the passes, and lose every time to a short interval.

Expiry at first ran between two passes. It copies every state that has not changed, so a large datacenter would have had a gap of an hour every four days. It now runs beside the passes, and fits in the runs that they have added.

Objects are age files, which can be read from the middle, and with the `age` program. With no key named, one is made: an archive in the clear is the wrong default, and so is a command that fails until a key has been made by other means.
minio-go and age add 6 MB to a binary of 77.

## Undoing

At first a restore archived all of its actors, printed that time, and overwrote whatever they had by then. [That lost the writes in between](bugs/undo-lacks-the-last-writes.md).

| Option | Verdict |
|---|---|
| Stop every actor before archiving it | 100,000 actors would be held for the whole restore, and a home's table of changes has 1,024 places. |
| The home keeps the replaced state until it is archived | A second stored copy, which moves, failovers and quotas would all have to know. |
| Overwrite only the archived state, and else try again | An actor that writes faster than a bucket answers is never restored. |
| **That, and claim the actors that have written** | Chosen. A claim is a restore's own stop, with no page. Idle actors are not held, and safety rests only on the comparison. |

With a second try no one time has all the replaced states: by then a pass may have seen the first actors as restored. To date the later records earlier would break "no later than the time asked for".
So an undo is no longer a restore to a time, which also used to put back actors that the restore had left alone. It reads the restores' own records.
Each has the token of the last restore of its actor, so the next shows whether a try took effect. That needs no record after the overwrite, which a kill could leave out.

A destroy has no such comparison. It wakes the actor for its hook, so a claim could not hold it. An actor that an undo destroys therefore lacks its last moments in the archive, as after any destroy.

## What it does not do

- Backups keep their own pacer. On the budget, one under load would fall to a twentieth of a core, and it has no due time by which to rise.
- The simulator does not run an archive, which has goroutines. `internal/shard/archive_test.go` runs one against real leaders, and `internal/ops/archive` against a model.

## Measurements

These are of `ae13463c`, against SeaweedFS behind a proxy that adds 30 ms to each round trip. [The program](../experiments/README.md#archive-what-an-archive-costs) made 10 million counters in one node of 12 shards, with no standby.
The node, its host, the load, the archive and SeaweedFS shared three cores of a machine whose load average was 40 to 150 on 32, and all disks were in memory. Times are those of the whole command.

| | Target | Measured | Steal | |
|---|---|---|---|---|
| A pass in which 1,000 of 10 million have changed | Seconds, and bytes for only those | 1.9, 1.9 and 1.7 s, and 146 KiB | 6% | Met |
| One changed row of a database of 1.11 GB | Under 1 MB | 70 and 72 KiB. A third pass, which also had 9,376 counters, stored 859 KiB. | Not taken | Met |
| One actor's earlier state, among 10 million | 2 s | 0.64, 0.66 and 0.69 s, with five passes in the archive | 6% | Met |
| Putting 100,000 back, with the archiving of their present states | A minute | 46 s | 6% | Met |
| Calls' p99 at a quarter of the peak, in a minute that has a pass | A fifth higher | −23%, +9% and +5% | 0% | Met |
| The same, in the seconds of the pass | A fifth higher | −54%, +150% and +118% | 0% | **Missed** |
| The first pass after a restart, which lists every key | Seconds | 225 s | 14% | **Missed** |

**Calls** came at 8,000 a second, over 20,000 keys of which a few were far busier, and 30% wrote. The cores carried 21,000 writes or 40,000 reads a second. Each pass had 16,000 to 19,000 actors, and took about 4 s. None of 1.48 million calls failed.

| The p99, in ms | The 28 s before a pass | Those and the next 28 | The pass alone |
|---|---|---|---|
| 1 | 10.49 | 8.05 | 4.83 |
| 2 | 2.32 | 2.53 | 5.81 |
| 3 | 1.93 | 2.02 | 4.20 |

The first followed the writing of a gigabyte. At 5,000 calls a second the passes alone had −18%, +103% and +69%. The median never rose.
The budget slows a pass only once calls are late at a leader, which 3 ms is not. The archive's own process, which compresses and encrypts on the same three cores, is on no budget. Which of the two it is was not found out.

**A week of passes** was made only against the package's model of a cluster, with 2,000 actors. Its 10,080 passes left 12 runs, and a state of the first day took 0.23 s at 30 ms a read (`BenchmarkFindingAStateOfLastWeek`). A week and 10 million have not been tried together.

**The listing** takes 22 µs a key, on the node's one thread for slow reads, and most passes after it take seconds again. So a restart of every leader leaves a gap of minutes, which a restore names.
The keys that a leader stores for its standby would spare that, but they last for only a minute, and only where the standby is on.

**The first pass** took 1,017 s and stored 747 MB, with builds and tests on the same cores. Alone it stored about 15,000 actors a second. The database's first pass took 49 s.

**Undoing** the restore of 100,000 gave each its count back, in 76 s. Most of that was reading the histories of all 10 million, since no prefix was given. An undo now reads only what restores have stored, and has not been timed since.

An actor that goes to sleep saves, and so counts as changed: 100,000 that had only been read were in the next passes again.

### The first measurements

One datacenter of one node, with 12 shards, no standby, and 10 million counters of about 30 bytes. The node, its host, the load and the archive shared four cores of a busy machine, whose load average was 30 to 50 on 32 cores.
The disks and the place were folders in memory. So these figures leave out a disk's and a bucket's latency, and the actors are far smaller than most. Each is one run, unless several are given.

| | Target | Measured |
|---|---|---|
| A pass in which 1,000 of 10 million have changed | Seconds | 0.22, 0.11 and 0.13 s, and 185 KiB each |
| One changed row of a database of 1.08 GB | Under 1 MB | 92, 53 and 134 KiB, in 0.1 s |
| One actor's earlier state, among 10 million | 2 s | 0.02 s, three times. The archive had four passes, and not a week's. |
| Putting 100,000 back, with the archiving of their present states | A minute | 19 s, in 520 MB of memory |
| The slowest 1% of calls, at a quarter of the peak | A fifth higher | Met in two pairs of three: see below |

The peak was 32,000 calls a second, of which 30% were writes, over 20,000 keys. Minutes at 8,000 a second took turns with and without a pass. Each pass had nearly all of those keys, and took 2.4 to 2.8 s. Steal was under 0.1%.

| Pair | No pass | A pass | |
|---|---|---|---|
| 1 | 2.03 ms | 5.24 ms | +158% |
| 2 | 1.90 ms | 2.15 ms | +13% |
| 3 | 2.60 ms | 2.43 ms | −7% |

The first pair's median rose too, by a fifth, which a pass of 2.4 s cannot explain. So that was probably the machine, but nothing shows it. The log of changes was on in all six minutes, and the seconds of a pass were not measured by themselves.

**The first pass** took 831 s and stored 815 MB. That is 12,000 actors a second, and the limit is the node's one thread for slow reads, which spends 70 µs on each actor in Pebble, as for a backup. Listing is an eighth of that.
The database's first pass took 17 s, and its export 3 s.

**A listing after a restart** had not ended after 338 s, when it was stopped. For a key that fell between two blocks of a run, the archive decoded both, each time. `BenchmarkComparingAListing` went from 176 µs a key to 1 µs when it no longer did.
By the first pass's profile, the node's part was expected to be 8 µs a key.
