# Closed sockets keep memory that is not counted

**Open.** A token for one key can take a node to over twice its memory budget, with sockets that it has closed.

**Cause.** What a closed socket still holds is no longer charged to its tenant.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestClosedSocketsKeepToTheMemoryBudget` in `e2e`.
