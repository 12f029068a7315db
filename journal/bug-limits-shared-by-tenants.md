# One tenant could use up a shard's limits

**How it showed.** A tenant whose host took no closes filled a gateway's 65,536 sockets. One whose host ignored orders to stop filled a home's 1,024 destroys, moves and reschedules.
One whose host died with 8,192 calls unanswered filled its suspects, so another namespace's poison call killed host after host. And one user's `Flow` frames disconnected the host of all the others.
A search for the same mistake found that a tenant whose hosts ignored 12,000 alarms held up every other namespace's.

**Cause.** Those limits were for a whole shard. A gateway passed on every `Flow`, and charged nobody for it.

**Fix.** Sockets, changes, restores, suspects, alarms being rung and the quarantines that the status shows are counted by namespace, under the rule that requests and streams already had (`valve.Weigh`).
Once a limit is reached, it refuses only a namespace that has an equal part or more. The rule for connections, four fifths of what is free, lost: it takes a fifth from a namespace that is alone, and five tenants would leave a sixth nothing.

Namespaces take turns to have their alarms rung. The cursor that follows the clock passes over those of a namespace that has its part, 100,000 a second, and leaves them to the cursor that goes back.

A gateway passes a `Flow` on if it is the first, cancels, takes a quarter of the window, or follows the last by half a second. An honest reader sends no others. The rest are charged as refused requests.

**Tests.** `shared_limits_test.go` in `internal/shard` and `internal/hostile`, `TestEachNamespaceGetsItsPartOfALimit` in `internal/valve`, and `TestAReaderCannotFloodAHostWithFlows` in `internal/gateway`.
On a cluster, in the soak, `TestOneUsersFlowsCannotDisconnectAHost`.

**Cost.** With n namespaces that each take all they can, a shard holds up to 1 + ln(n) times a limit.

**What is left.** The cursor that goes back is one for all namespaces. So an alarm that could not run when it was due can [still wait](bug-late-alarms-wait-for-others.md) behind another namespace's backlog.
