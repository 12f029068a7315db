# One namespace's alarms hold up another's

**Open.** A tenant whose hosts answer no ring slows a shard's alarms to about 400 a second. Another namespace's alarm that falls due behind its backlog rings late, by 7 s behind 3,000. None is lost.

**Cause.** A shard has one index of alarms, in the order of their times, and one line and one window of rings for all namespaces (`home/ring.go`). An unanswered ring keeps its place in the window for 75 ms.

**Fix.** None has been tried. Taking the line by turns would cover a backlog of up to 8,192. Beyond that the cursor must pass over one namespace to find another's alarms, which wants an index and a cursor for each namespace.

**Test,** which is expected to fail. `TestOneNamespaceCannotHoldUpAnothersAlarms` in `internal/shard`.
