# Actors do not fail over if only their home's hosts die

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../../docs/reference/failover.md). If only a home's hosts die, its actors do not fail over.

**Cause.** The home's nodes go on renewing its lease.

**Left to try.** Give the lease up after a time with no host. That needs a rule for how long a deploy may take.

**Test.** `TestAnActorFailsOverIfOnlyItsHomesHostsDie` shows it, and is expected to fail.
