# The owner of a full mailbox could not delete mail

**How it showed.** Found by an outside test of quotas. The guide's FTS5 table was filled to `actor_bytes`. All 13 deletes, of one row to a third of them, got `quota_exceeded`.

**Cause.** A host knew a delete by its actor's shrinking. FTS5 records a delete in a new segment, so the file grows first.
[Migrations](migration-locks-full-actor.md) and [a full disk](full-disk-refuses-sql-delete.md) had the same fault: a limit blocked the way back under it.

| Option | Why not |
|---|---|
| FTS5's `secure-delete`, in the example | It mends no table that exists. |
| SQLite's authorizer | FTS5 prepares its own inserts under it. |
| **The statement's first word** | Chosen. A statement that passes for a delete gains only a bounded allowance. |

**Fix.** Each `exec` tells its host how much its deletes and migrations added, and whether anything else wrote. That growth passes the quotas, within the home's tolerance for hooks.
It is also bounded by the actor's size, since a trigger can make every delete add something, and the home's bound for one actor starts again in each generation.

**Cost.** An actor can pass `actor_bytes` by as much again, or by 64 MiB if that is more. Each statement that writes is matched against one pattern.

**Tests.** `TestSQLCanDeleteAndMigrateAtALimit` in `internal/sdkcore/host`, `TestWhichStatementsAreExcusedFromQuotas` in `actor/actorsql`, and `sqlite-limits.test.ts`.
