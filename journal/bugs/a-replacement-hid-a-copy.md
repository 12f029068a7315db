# A lost home's replacement hid the newest copy

**How it showed.** In reading [the argument for names](late-name-confirms-a-write.md#why-that-is-safe), and then in a test: an actor went on from an older state, with no sign of a loss, though a later write had been confirmed.

**Cause.** Its home had copied that write to a datacenter other than its standby, and was declared lost. The actor was yet to be recovered when the replacement took a name back, and with it all of the lost home's.
The names that are left [hold only from the present lease](a-name-taken-back-hid-a-copy.md). But a declaration ends no lease, so they seemed to hold for this actor too. The search spared the holder, which was out of reach by then.

The argument for a change of voters had the same gap. It needs a Renew from the home, and a lost one sends none. That was not played.

**Fix.** Once a home has been declared lost, every datacenter counts as a holder for the actors that it had. So those that are yet to be recovered wait for all, as any other orphan does.
To do so only after a replacement or a change of voters would spare more, with two rules in place of one.

**Tests.** `TestAReplacementTakesBackNoNameThatTheLostHomeGave`, and a mutant.
