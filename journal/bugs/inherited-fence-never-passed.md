# After a full disk, an actor that sleeps quickly refused every call

It came with the fix of [repeated-read-needs-room](repeated-read-needs-room.md), and was found by reading.

**How it showed.** A generation that loads a notice refuses each call once, with a fence. If the actor was asleep again before the caller was back, the next attempt met another generation, and another number.
So with an idle time of less than the way to the caller and back, every attempt was refused as `unavailable`. A notice expires by the actor's time awake, so that lasted for hundreds of generations, even once there was room.

**Cause.** An inherited fence's number depended on the generation.

**Fix.** In both hosts it now depends on the actor's ID, the latest notice, and the call's latest saved fence. A repeated read is answered only behind a new saved fence or a new notice, and either changes the number.
So an attempt from before the answer still cannot pass.

**Tests.** `TestAnInheritedFenceCanBePassedInALaterGeneration` and `TestANewNoticeChangesTheInheritedFence` in `internal/sdkcore/host`, and a twin in `fence.test.ts`. There are two mutants.

**Cost.** None. The two hosts work out different numbers, so a call that meets one of each takes one more attempt.
