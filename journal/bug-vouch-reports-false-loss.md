# A true `--off` can report a loss that did not happen

**Open.** It came with [the rule for missing voters](missing-voters.md).

**How it shows.** A node restarts, and the power fails before it has caught up. The leader's machine stays off, and an operator says so with `berth dc vouch --off`.
The two other disks have every commit, yet the shard reports a loss. Its actors are told that their state is older, and those with no hook answer `state_lost` until a release.

**The cause.** A replica that restarts saves the end of the newest log as its floor, since its own disk may be an old one that had acknowledged that much. If neither remaining log reaches the floor, those entries may have been committed (`store/takeover.go: accountedFor`).
The disks look the same whether they were or not.

**What a fix needs.** The operator's word that no disk is an old copy would have to cover the floor too. That has not been tried.

**Until then,** bring the missing machine back if you can. Otherwise run `berth restore release` with the datacenter's name after the vouch.

**Test.** `TestTrueVouchAfterARestartReportsNoLoss` in `internal/store` is expected to fail.
