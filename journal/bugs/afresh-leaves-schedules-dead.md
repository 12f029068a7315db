# A release with `--afresh` left schedules dead

Found by an outside test under a mixed load.

**How it showed.** Each actor was woken and told of its loss, and none ran its schedule again.

**The cause.** The ring that tells of a loss runs no hook for waking, and nothing listed the actor afterwards.

**The fix.** The first Save of an actor that a loss had left blank lists it, [like any other arrival](failover-never-starts-schedule.md).

**What lost.** Running the hook for waking in that ring would need both SDKs, and leave older hosts out.

**Cost.** None.

**Test.** `TestAnActorThatStartsAfreshGetsItsScheduleAndIsBackedUpAsBlank`.
