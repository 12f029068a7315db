# A full node could stay full, with state that no count included

**How it showed.** `TestOneDiskThatFillsDropsOutAndComesBackAfterDeletes` failed once on a busy machine, soon after the standby became the default: the small node was still full 90 s after the destroys. No log was kept, and it did not fail in the next nine runs.

**What was ruled out.** That datacenter holds no copies in this test, since only it has actors, and so has none set aside. Lists of changed keys are at most 4 MiB a shard in 30 s, and here far less. Disks this small never stop freeing space.

**The cause, as far as passing runs show it.** A full node hears no deletes. It gets its room back by erasing each replica that [weighs an eighth more](../full-disk.md) than the leader's, by the counts that quotas keep. Two things were in no count.

1. *A destroyed actor's state* stayed for 14 s, for the sake of its receipts, unless most of the shard's disks were short. Sizes that were logged every 2 s show the small node erasing its replicas, falling from 265 to 63 MiB, and then refilling to 192 MiB with snapshots of destroyed actors. In another run it reached 228 MiB, since shards that were not erased replayed their logs on top.
   A node that is full resumes only at 256 MiB. One that goes past that within those 14 s never hears of the erasure, and its replicas weigh the same as the leaders'. Nothing would ever free it.
2. *Copies for other datacenters.* They had no part in this failure. But a small node that they had filled would have stayed full after their actors were destroyed, or their standby was turned off.

**The fix.** A state of 16 KiB or more is erased with its destroy, but for its receipts. Each delta says how large its actor is, and a holder keeps the sum, which is part of its shard's weight. That is written only when a copy's size crosses a multiple of 256 bytes.

Counting the destroyed state would have cured the first too, but the node would have gone on fetching it, and being refused snapshots for lack of room. Erasing every state twice would cost each small destroy a second range deletion.

`TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom` was not open to this, since its shards are all short, and so erased at once already.

**Tests.** `TestALargeStateIsErasedWithItsDestroy` and `TestAShardIsWeighedWithItsCopies` each fail without their fix.
