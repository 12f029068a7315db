# Half of a state pins its copy

Found by the simulator.

**How it shows.** In seed 3197839649953222470, an evacuated datacenter still had a copy after 50 s. The actor lived elsewhere, and its import had stopped after two pages.

**Cause.** A home releases a former standby's copy only once the present standby has the actor's state, and half of a state is never sent. That is safe, since the copy may be the only whole one. But nothing passes that copy on, so it stays until an operator finishes the job.

**Fix.** An actor that has state now [keeps it through a restore](../swapping-states.md), and so pins nothing. One that has none, as in an import, still gets its pages in place.
Those are erased when the restore is given up or, if its leader is gone, when a holder asks about its copy. Staging them too would write every large restore twice. The fix costs nothing.

**Tests.** `TestAnEvacuationTakesTheEmptyCopyOfAHalfRestoredActor`, `TestAnEvacuationTakesThatCopyThoughTheRestoresLeaderIsGone`, and for the way out, `TestARepeatedRestoreEndsTheHoldAndFreesAnEvacuatedStandby`.
