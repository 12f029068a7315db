# A revoked user kept its namespace's connections

**How it showed.** Found by an outside test of access. A revoked subject went on asking for `GET /v1/nodes` on 30 connections, in a namespace that allows 20. Another user lost 135 of 150 calls.

**Cause.** That route and `/v1/frames` need the right `Locate`, which is over the whole cluster. `Gate.Admit` asked who is blocked only for rights within a namespace, so each request made the connection count again.
[An earlier fix](revoked-subject-served.md) had covered only routes that need no token.

**Fix.** `Locate` is refused if the token's subject is revoked, or its own namespace is suspended or deleted. No tenant has any other right over the cluster.

The operator could be shut out too, by callers whose tokens were for `*`, since they counted together. Commands and scrapes are now a party of their own, with a reserve of 64.

**Cost.** None.

**Tests.** `TestWhomAnOperatorHasStopped`, `TestAnOperatorGetsAConnectionWhenCallersHaveAll`.
