# An alarm that is tried again can wait behind another namespace's backlog

**Open.** It is what [limits-shared-by-tenants](bug-limits-shared-by-tenants.md) left.

**How it shows.** One namespace has over 8,192 alarms due in a shard, and its hosts answer none. Another's alarm could not run when it was due, or was past its own namespace's part of those being rung.
It is tried again only after the first namespace's earlier alarms, at about 400 a second. It is late, and is not lost.

**Cause.** The cursor that goes back over alarms that have not run is one for all namespaces, and stops at the first alarm that it has no room for.

**What was tried.** The cursor that follows the clock now passes over such alarms. The other cannot simply do the same: each of its passes starts from the earliest, so alarms that never succeed could keep their own namespace's later ones out for good.
A fix needs one such cursor for each namespace. That has not been tried.

**Test.** `TestOneNamespaceCannotHoldUpAnothersLateAlarms` in `internal/shard`, in the soak, is expected to fail.
