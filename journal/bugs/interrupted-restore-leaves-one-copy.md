# An interrupted restore left one copy

**How it showed.** In seed 878219695619000074, a replicated write was in only one datacenter at its actor's second failover. The failover was not the cause: the write had been so for 12 s.

**Cause.** The home had been wiped, and had recovered the actor from its standby. A later backup may replace such state, and its pages were written in place. The operator gave up after the first, which had erased the home's state.
The write was then at the standby and in the file. The simulator allowed that while the home had half a state, and so objected only when the actor got another home.

**Fix.** The pages are [staged beside the state](../swapping-states.md) until the last has come, as for [a recovery](interrupted-recovery-erases-older-state.md). The simulator's allowance is gone, and its operator no longer repeats interrupted restores to end their holds.

**Tests.** `TestAnInterruptedRestoreLeavesTheHomeItsRecoveredState`, those in `swap_test.go`, mutants, and on real processes `TestAHugeActorOutlastsInterruptedRestores`.
