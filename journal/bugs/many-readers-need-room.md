# On a full disk, repeated reads of thousands of actors made some fail

This is what was left of [repeated-read-needs-room](repeated-read-needs-room.md).

**How it showed.** A disk was full, and a read of each of 16,000 actors, all in one namespace and one shard, was repeated every 10 s. After 130 s the home refused a Save.
That ended the actor's generation, and the attempt failed as retryable. Nothing was lost, and no answer was wrong.

**The cause.** Each actor whose reads are repeated saves a fence and a notice every 10 s, about 100 bytes. That need grows with the actors, but it was charged to one rate for the namespace, whose least covers about 3,000.

**The fix.** Each actor that is awake has a credit of 512 bytes, which comes back at 32 bytes a second (`shard/home/space.go: fenceCredit`). It pays only for Saves that have nothing but receipts.
The home writes about as much, at no charge, for an actor that sleeps and wakes every 10 s. Fences overwrite each other, so what stays on disk is a few hundred bytes for each actor. Hosts are unchanged.

One notice for all of a host's actors would need no room for each. But every wake in the shard would then have to inherit it, and a move to carry it along, so it changes the argument for one outcome. This fix does not touch that.

**Tests.** `TestRepeatedReadsOfManyActorsWorkOnAFullDisk` in `internal/shard`, and `TestAHostCannotWriteWithoutLimitByWayOfFences` for the bound. There are two mutants.

**The cost.** A hostile host can write that credit for each actor that it keeps awake or wakes. It can keep no more than before, which is the 8 KiB by which an actor's receipts may differ from their charge, but with many actors it gets there sooner.
