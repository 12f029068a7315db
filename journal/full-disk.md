# A disk that fills
<!-- topic: Speed -->

## The problem

A node took no entries at all with less than 256 MiB free. Replicas of the same data fill together, so then nothing committed: no lease was renewed, no read was answered, and no delete could be written.
Even with room for a delete, nothing would have been freed. Pebble compacts when later writes push it to, and the log kept 192 MiB of spare segments.

## The rule

Each node keeps a reserve, and the store refuses nothing until that is nearly gone. Callers' writes stop earlier, at the layer that knows a delete from an insert. [The operators' page](../docs/operations/full-disk.md) has the stages.
Only this design was built. The options below were rejected on paper.

**Who refuses.** The store sees only batches, in which a lease, a delete and a tenant's write are mixed. So, as with [quotas](quotas.md), the directory refuses a create, and a host refuses a call when its handler returns.
The home drops only the Saves of hosts that ignore this.

**How writes are slowed.** Overwrites and receipts take space too, until a compaction frees it. A namespace's allowed rate is the space left divided by ten seconds, so it settles at what compactions free, and nobody has to measure that.

| Option | Why not |
|---|---|
| Acknowledge appends or Saves more slowly | Reads wait for their actor's earlier writes. And admission would see a shard that is behind, and refuse reads and deletes with the rest. |
| Give each host a share of the bytes | With 600 hosts a share is less than one write. |
| **Count bytes at the home, and tell hosts how long to pause** | A host overshoots until it hears, but the debt is kept, so the rate holds on average. |

**Whose space counts.** Going by the fullest replica would keep all three in step, but one disk that another program had filled would stop a datacenter. So a shard goes by the fullest replica that a commit needs.
That leaves a node that drops out, never hears of later deletes, and has no room for a snapshot beside its old copy. Once the shard is an eighth smaller than that copy, the leader suspends the replica, which then erases it (`store/stale.go`).
The sizes come from the counts that quotas keep. Sizes on disk would not do, since a node that has room is in no hurry to compact.

**What a delete is.** Our first rule exempted any call that freed as much as it wrote. But a workload that overwrites values with others of random sizes passes that on a quarter of its writes, unslowed.
A delete is now a call that shrinks its actor and writes at most 4 KiB.

**Freeing space.** While space is short a node flushes every 2 s, deletes its spare segments, compacts to the bottom level after any delete, 32 MiB at a time, and has blob files rewritten down to 20% garbage, or 1% inside the reserve.
A destroyed actor's state is erased at once, and only its receipts wait the usual 14 s. Pebble already deletes files faster when it sees little free space, so `disk_mb` is applied to the file system that Pebble asks.

**No ballast file.** A file that is deleted when the disk fills would survive another program that fills it once, but not one that goes on writing. It would also cost every development cluster gigabytes.

## What we measured

All on a machine that was busy with other work, with a load average of 100 to 300 on 32 cores. Times are therefore upper bounds.

- `test/e2e/space_test.go` fills three nodes of 512 MiB through Go and TypeScript hosts, and kills one while they are full. In its first run 3,677 writes were refused, every acknowledged write was there and no refused one,
  and 4,821 reads all succeeded, the slowest in 155 ms. With one disk of 448 MiB and two large ones, 700 MiB were written with no refusal, and the full node came back by itself after the destroys.
- `agents.json`, with a fifth of its population and half as many awake, at scale 0.02 for two minutes, with all 15 nodes on one tmpfs of 3,000 MiB. Free space fell by 60 MiB a second, touched 400, and then stayed between 570 and 1,020.
  Of 270,504 operations, 4 failed with `disk_full`, and 248 for overload.
- The same on 1,700 MiB. Free space settled near the reserve, with some writes refused. Then another program took every byte for 10 s, and nothing was served. When it gave back 210 MiB the nodes came back by themselves,
  and freed another 70. All promises held, and the final sweep of 16,775 reads had no failure.

Not measured: a store of hundreds of gigabytes. There a pass of compaction takes much longer, and holding garbage to 1% may copy a hundred bytes for each that it frees.
