# On a full disk, a flood of repeated reads makes some fail

**Open.** It came with the fix of [answered-call-writes-later](bug-answered-call-writes-later.md).

**How it shows.** A disk is full, and a namespace's reads are repeated by the thousand. Once their fences have used up [the tolerance](../docs/operations/full-disk.md), the home refuses the next Save.
That ends the actor's generation, and the attempt fails as retryable. The test gets there after 214,000 repeated reads in 11 s. Reads that are not repeats save no fence.

**The cause.** A repeated read must save a fence before it answers, or another attempt could still write. Fences take space, so a full disk can take only so many.

**What a fix needs.** A method that is declared to be read-only would need no fence. Berth has no such declaration.

**Until then,** make room, and retry after a pause.

**Test.** `TestRepeatedReadsWorkOnAFullDiskHoweverMany` in `internal/shard` is expected to fail.
