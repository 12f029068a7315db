# A former home still spoke for an actor that had failed over

None of these was released. `TestFailover` in the simulator found all but the inspection.

**Cause.** The failover lease was first checked where an actor runs. But a home also answers without a host, and until now it had always been the first to know that an actor had left it.

| How it showed | Fix |
|---|---|
| A cut-off home answered a move to itself, which needs no vote, for an actor that had failed over and been destroyed. | Every change needs the lease. |
| A backup at a cut-off home had state from before writes that had been answered elsewhere. | It omits the actors that have no lease, and says so. |
| Clients got messages whose state had never been copied, and so was gone. It took about 2,000 seeds. | See below. |

**The messages.** Posts wait for a copy, and that wait ends when the actor has left, since a move takes the state along. The home already erased the outbox when it heard of a failover.
But followers stay until that batch has committed, and a retry of the wait that fell in those few milliseconds released the posts to them. An erased outbox now releases nothing.
An inspection waits in the same way, so it now checks the lease after the wait too.

**Tests.** `TestAHomeWithNoLeaseAnswersNothingAboutAnActorThatFailsOver` and `TestAFormerHomeSendsNoPostThatWasNotCopied`.
