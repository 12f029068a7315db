# On a full disk, repeated reads of thousands of actors make some fail

**Open.** This is what is left of [repeated-read-needs-room](bug-repeated-read-needs-room.md).

**How it showed.** A disk was full, and a read of each of 16,000 actors, all in one namespace and one shard, was repeated every 10 s. After 130 s the home refused a Save.
That ended the actor's generation, and the attempt failed as retryable. With 8,000 actors none failed in three minutes. Nothing is lost, and no answer is wrong.

**Cause.** Each actor whose reads are repeated saves a fence and a notice every 10 s, about 100 bytes. The least rate that a home allows, 32 KiB a second, covers about 3,000 of them.
The rest draws on the namespace's tolerance until that is used up.

**Fix.** None has been tried. The home cannot take these Saves without limit, or a host could fill the disk with them. One notice for all of a host's actors in a shard would do, but needs a new record and a change of protocol.

**Test,** which is expected to fail. `TestRepeatedReadsOfManyActorsWorkOnAFullDisk` in `internal/shard`. To be quick, it first uses most of the tolerance with writes.
`TestRepeatedReadsOfAThousandActorsWorkOnAFullDisk` does the same with fewer actors, and passes.
