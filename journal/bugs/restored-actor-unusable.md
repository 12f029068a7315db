# A restored actor with no hook could not be used

**How it showed.** After a restore with "0 failed", or any reported loss, an actor whose kind had no hook for lost state answered `state_lost` until a deploy.

**The cause.** Only a hook could accept older state.

**The fix.** An operator can too. A restore accepts the state that it brings, and `berth restore release` accepts what the losses so far have left. The home says so in `State`, and a host of either SDK then goes on as if an empty hook had run.
A release stops the actors that are awake and refusing calls, so that they hear of it.
An actor with no hook and no state at all answers `state_lost` after a plain release, as promised. With `--afresh`, which the runbook and the commands' hints give, it starts empty.
That covers only the losses that the release names, so a binding now keeps the names of its losses after their release.

**Tests.** `TestARestoreOrAReleaseAcceptsOlderState` in `internal/shard`, and a test of each SDK, which used to demand `state_lost` after a restore.
The simulator takes an acceptance for the report of the loss, and fails if a host is told of one that no operator made. A second reader checked that change to its checker.

**Cost.** A new field in the host protocol. Each release makes every shard read its placements once, at a pace.

The same flag [wakes the actors whose alarms were lost](lost-alarm-wakes-nobody.md). `TestOnlyAReleaseThatSaysSoAcceptsHavingNoState` in `internal/shard` and `TestAnActorWithNoHookStartsEmptyOnceThatIsAccepted` in `internal/sdkcore/host` show the acceptance.

**Found in review.** The release that one datacenter's declaration called for also accepted another's rollback, whose actors with no hook then served older state untold.
`berth restore release` now takes a datacenter's name, and the runbook gives it. With no name it still accepts every loss. `TestTheReleaseOfOneDatacenterAcceptsNoOthersLoss` shows it.
