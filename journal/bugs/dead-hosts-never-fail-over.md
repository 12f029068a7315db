# Actors do not fail over if only their home's hosts die

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../../docs/reference/failover.md). If only a home's hosts die, its actors do not fail over.

**Cause.** The home's nodes go on renewing its lease.

**Left to try.** Give the lease up after a time with no host. That needs a rule for how long a deploy may take.
It would also stop the home's other kinds, which share the lease. An ordinary move would not: the home has the state, and `residency.Keeper.Move` could take an actor that finds no host for, say, 30 s.
That was not built, because the reference promises that such an actor stays where it is, and nothing would bring it back.

**Test.** `TestAnActorFailsOverIfOnlyItsHomesHostsDie` shows it, and is expected to fail.
