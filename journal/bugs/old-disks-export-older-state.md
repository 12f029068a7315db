# A home on old disks shows older state to inspections

**How it showed.** Found by an outside check of a record of requests. A home went back to old disks while its standby was away. Calls waited, but inspections showed 1 of 5 replicated writes, and an export succeeded.

**Cause.** `onceInspectable` in `home/replicated.go` lacks [the wait for holders](rollback-drops-replicated-write.md) that calls have. Readers of output share it.

**State.** Open, with no test. The fix to try is one wait for everything that shows state.
