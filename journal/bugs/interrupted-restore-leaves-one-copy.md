# An interrupted restore leaves one copy

**Open.**

**How it shows.** In seed 878219695619000074, a replicated write was in only one datacenter at its actor's second failover. The failover was not the cause: the write had been so for 12 s.

**Cause.** The home had been wiped, and had recovered the actor from its standby. A later backup may replace such state, and its pages are written in place. The operator gave up after the first, which had erased the home's state.
The write was then at the standby and in the file. The simulator allows that while the home has half a state, and so objected only when the actor got another home.

The actor is held meanwhile, and no older backup may finish the job. Run on past that check, the seed loses nothing. It would take the loss of both the standby and the file.

**A fix** would write the pages beside the state, and switch at the last. [An interrupted recovery](interrupted-recovery-erases-older-state.md) needs the same.

**Tests.** `TestAnInterruptedRestoreLeavesTheHomeItsRecoveredState`, and for the way out, `TestARepeatedRestoreEndsTheHoldAndFreesAnEvacuatedStandby`.
