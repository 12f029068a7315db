# A backup left out an actor whose home had only just asked for a lease

**How it showed.** The simulator's mixed seed 900737552019951997 failed with "incomplete backup". An actor that fails over had moved into a datacenter 120 ms before that one's backup began.
Nothing was lost: the file named the actor as omitted, so the command would have failed, and kept the earlier file. But no fault was under way.

**Cause.** A home asks for a failover lease only while it has a use for one. This one had none until the actor came, and the backup met it in the round trip before the first grant. A backup omits the actors for which its home has no lease, and did so at once.

**Fix.** If the home knows of nothing that would keep the lease from it, the backup asks for such actors again by name, and that question waits up to 1.5 s for the lease (`shard/backup.go: onceLeased`).
To wait before the first question would miss an actor that arrives while the bindings are read.

**Cost.** In the seconds before a home notices a cut, its backup takes a little longer to fail.

**Tests.** `TestABackupWaitsForAFailoverLeaseThatIsOnItsWay`, and the seed in `TestSeedsThatOnceFailed`. Both fail without the fix.
