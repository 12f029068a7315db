# Half of a state pins its copy

**Open.**

**How it shows.** In seed 3197839649953222470, an evacuated datacenter still had a copy after 50 s. The actor lived elsewhere, and its import had stopped after two pages.

**Cause.** A home releases a former standby's copy only once the present standby has the actor's state, and half of a state is never sent. That is safe, since the copy may be the only whole one. But nothing passes that copy on, so it stays until an operator finishes the job.

**A fix** would have the home keep a whole state through a restore, as for [the write that is left with one copy](interrupted-restore-leaves-one-copy.md).

**Tests.** `TestAnEvacuationTakesTheCopyOfAHalfRestoredActor`, and for the way out, `TestARepeatedRestoreEndsTheHoldAndFreesAnEvacuatedStandby`.
