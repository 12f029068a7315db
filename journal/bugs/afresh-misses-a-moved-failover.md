# A release with `--afresh` missed an actor that failed over and then moved

**How it shows.** In mixed seed 1040912644474592388 nothing woke an actor whose state was marked as older. A call wakes it, and it is then told.

**Cause.** A release names losses by datacenter and life. If an actor's former home was never declared lost, only the binding's adoption says which loss is the actor's, and a move cleared that.

**Fix.** If an actor has yet to be told of a loss when it moves, its binding keeps the failover's adoption as `untold_failover`. Only `startsAfresh` acts on that, by the rule for an actor that stayed. A later adoption takes precedence.

| Rejected place for the life | Why |
|---|---|
| `past_losses` | It keeps backups until a release, which may never come for a home that lost nothing itself. |
| `lost_lives` | It would hold the actor until that release. |
| A stay | Stays also decide which late losses mark the state, and which backups may go. |

A number would not do in any case: the life is worked out from the former home's present one, which may rise after the move.

**Tests.** `TestAReleaseAfreshWakesAnActorThatLostStateInAFailover`, with no move, one and two. `TestTheLastReleaseDecodesEveryMessageAndKeepsItsNewFields` covers the field.
