# On a full disk, a flood of repeated reads made some fail

It came with the fix of [answered-call-writes-later](answered-call-writes-later.md).

**How it showed.** A disk was full, and a namespace's reads were repeated by the thousand. Once their fences had used up [the tolerance](../../docs/operations/full-disk.md), the home refused the next Save.
That ended the actor's generation, and the attempt failed as retryable. The test got there after 214,000 repeated reads in 11 s.

**The cause.** A repeated read saved a fence before it answered, or another attempt could still write. Fences take space, so a full disk can take only so many.

**The fix.** While its namespace is short of disk space, or of room for receipts, a generation keeps fences in memory (`sdkcore/host/memoryfence.go`, `core/memory-fences.ts`). Every 10 s it saves only a *notice* that it does.
One call still has one outcome:

- A fence goes into memory only once a notice is durable, and its result leaves only under a lease. So every later generation finds the notice.
- That generation cannot know which calls were answered, so it refuses every call once, with a fence of its own, until the notice expires. Only whoever still waits for a call takes it past a fence.
- A notice lasts 30 s, and so at least 20 s after the last such answer. No attempt lives longer than 14 s.
- These fences' numbers depend on the actor's ID and generation, or on its notice if they are inherited, and are unlike any age. So no earlier attempt can name one.

**Tests.** `TestRepeatedReadsWorkOnAFullDiskHoweverMany` in `internal/shard`, `memoryfence_test.go` in `internal/sdkcore/host`, and `fence.test.ts`. There are two mutants.
A second check found [one bug in the fix](inherited-fence-never-passed.md).

**The cost.** For 30 s of its awake time after a notice, each call to an actor's later generations takes one more attempt, and now and then two. The host protocol has one more rule, and no new field.
What is saved now grows with the actors that are read, and not with the reads: about 100 bytes for each in 10 s. The least rate that a home allows, 32 KiB a second, covers about 3,000 such actors in each shard of a namespace.
Beyond that, once the tolerance was used up, a Save was still refused, and its read failed as retryable. That was [many-readers-need-room](many-readers-need-room.md).
