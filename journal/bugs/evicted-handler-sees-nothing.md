# A TypeScript handler that outlived its generation saw an empty actor

**How it showed.** A handler was waiting when its actor was moved or rescheduled. Its scans then ended early as if complete, and `c.state` was the initial state. Nothing was saved, but its effects outside Berth went by those answers.

**Cause.** An eviction emptied the table that the handler was reading.

**Fix.** The actor gets a new table, and the handler keeps the old one until it returns, as in Go.

**Tests.** "A handler that outlives its generation does not see an empty actor", in `handler-view.test.ts`.

**Cost.** The state stays in memory for as long as such a handler runs.
