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

## What it does not do

- An overwrite is not conditional on the state that was archived just before, since a busy actor would then never be restored. A write in between can be lost.
- Backups keep their own pacer. On the budget, one under load would fall to a twentieth of a core, and it has no due time by which to rise.
- The simulator does not run an archive, which has goroutines. `internal/shard/archive_test.go` runs one against real leaders, and `internal/ops/archive` against a model.

## Measurements

To follow.
