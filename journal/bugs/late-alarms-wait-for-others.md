# An alarm that was tried again could wait behind another namespace's backlog

It is what [limits-shared-by-tenants](limits-shared-by-tenants.md) left.

**How it showed.** One namespace had over 8,192 alarms due in a shard, and its hosts answered none. Another's alarm could not run when it was due.
It was tried again only after the first namespace's earlier alarms, at about 400 a second.

**Cause.** The cursor that goes back over alarms that have not run was one for all namespaces, and stopped at the first alarm that it had no room for.
It could not pass over those: each pass starts from the earliest, so alarms that never succeed would have kept their own namespace's later ones out for good.

**Fix.** Each namespace has such a cursor (`shard/home/ring.go: rear`), and they take turns. One waits only for its own namespace's room, and reads only from the first alarm that it has missed to the last.

**Test.** `TestOneNamespaceCannotHoldUpAnothersLateAlarms` in `internal/shard`, in the soak.

**Cost.** The index is in order of time, so a cursor reads past other namespaces' alarms that lie between its own. Together they pass at most 100,000 a second.
