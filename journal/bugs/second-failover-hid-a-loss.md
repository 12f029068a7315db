# A second failover hid the loss of an actor's first home

**How it showed.** Before any release. In mixed seed 3338595075096953621 an actor failed over from A to B, and from B to C before B had recovered it. A and its standby were lost, so C found no state.
A release with `--afresh` did not wake it, and no later one would have. With no hook for lost state, it would have answered `state_lost` for good.

Reading the cause showed two worse cases, which tests then confirmed. In both the actor's hook can run before the operator has restored anything, and a hook that writes shuts the backup out.

- Once A was declared lost, that actor was not held.
- An actor with an earlier loss that had been released with `--afresh` was woken at once after a loss in a later failover.

**Cause.** Holds and releases name losses by datacenter and life. For an actor that had failed over, they looked only at its last adoption, and so waited for a loss of B, which had had none. A release looked even at that only if the actor had had no other loss.

**Fix.** A declaration of any of the adoption's former homes holds the actor (`directory/hold.go: Losses`). A release must always name the latest former home that has begun another life since (`home/afresh.go: lossBehind`).

| Rejected | Why |
|---|---|
| A release must name every former home that has begun another life | A mere restart begins one, and the list also has homes from which the actor was recovered whole long ago. |
| A release that names any of them is enough | An old release would then cover a new loss. |

**Tests.** `TestASecondFailoverDoesNotHideTheFirstHomesLoss`, `TestAnActorThatFailedOverTwiceIsHeldOnceItsFirstHomeIsLost` and `TestAnEarlierReleaseDoesNotCoverTheLossInALaterFailover`, each with a mutant.
A first form of them passed without the fix. It let any datacenter adopt the actor, even one that it then wiped.

**What that left.** A binding names its last five homes, so a sixth failover with no recovery between lost track of the first.
Now a full list stands for every datacenter that the actor has ever left, which the binding has anyway (`behindFailovers`). That may hold it for a loss which it had nothing to do with, but only if it has no state.
`TestAnActorThatFailedOverSixTimesIsHeldOnceItsFirstHomeIsLost` requires the hold, and that a release wakes the actor.
