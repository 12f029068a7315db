# Half of a state pins its copy

**Open.**

**How it shows.** In seed 3197839649953222470, an evacuated datacenter still had a copy after 50 s. The actor lived elsewhere, and its import had stopped after two pages.

**Cause.** A home releases a former standby's copy only once the present standby has the actor's state, and half of a state is never sent. That is safe, since the copy may be the only whole one. But nothing passes that copy on, so it stays until an operator finishes the job.

**What is left.** An actor that has state now [keeps it through a restore](../swapping-states.md), and so pins nothing. One that has none, as in an import, still gets its pages in place, and pins its empty copy.
Staging those too would end the bug, but would write every large restore twice.

**Tests.** `TestAnEvacuationTakesTheEmptyCopyOfAHalfRestoredActor`, and for the way out, `TestARepeatedRestoreEndsTheHoldAndFreesAnEvacuatedStandby`.
