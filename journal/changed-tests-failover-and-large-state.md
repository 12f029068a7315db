# A second reading of the tests that changed with failover and large state
<!-- topic: Knowing that it is right -->

A model that wrote none of these changes judged whether each test is as strict as before. A verdict that names no run comes from reading alone.

## The seed that got a larger queue

After seed 3170534275107782670 failed, `d1295b73` gave a real node's smallest queue to the seeds that mix evacuation, lazy actors and replicated kinds. **The change stands, but the seed's trace held a bug.**

The seed's standby had gone back to old disks, and was refilled steadily at 4 KiB a round trip. It passes with the same tiny queue and a window of 32 KiB. Of that test's first 900 seeds, a third of which have the mixture, only it fails with the old queue, and none with the new.
But its home also [changed to a nearer standby](bugs/nearer-standby-failed-replicated-calls.md) while calls waited, and that failed calls with a real node's queue too. That is fixed. The wait for a standby that has lost its copy remains, and the reference now states it.
The mixture no longer runs with a tiny queue.

## The others

| Change | Verdict |
|---|---|
| `TestMigrations` | **Weaker in Go, and restored.** A delete now rightly cascades, but no case showed that. And `ccacdf90` had dropped the check that a migration which fails the last check of foreign keys changes nothing. Both pass. |
| `TestADatabaseOutlastsEachFault` allows a warning | As strict. The warning is true, and the wait only precedes a fault. Every write is still checked. |
| `FuzzWholeConnections` stops at a deliberate close | As strict, with its new table of eight cases. Alone it would pass a node that closed after every chunked request. |
| The mutant `retired_with_actors` | As strict. The mutation is the same, and we saw the staged test catch it. |
| `failover_trusts_a_later_watermark`, `failover_sends_uncopied_posts` | **Coarser.** Both are caught, and so is the removal of `failedOverBefore` alone. Without only `x.erased`, or only the check of `Undeclared` in `recovery/ask.go`, the shard's tests of failover still passed. Each now has a test and a mutant of its own: `erased_outbox_sends_posts` and `failover_trusts_a_risen_watermark`. A failover no longer reaches the first, since its posts wait for the very commit that ends their followers, so the test erases the outbox by a restore. |
| `TestAStatementThatOverflowsTheStackOnlyFails` | **A little weaker.** It has no handler or pool now, so it does not show that the actor's next call works. Both have since been put back, in a stream, which has minutes. |
| `awaitCopied` waits a second more | As strict as [the reference](../docs/reference/durability.md) allows. |
| The simulator's checks of sizes, recoveries, wakes and generations; P3; the client's reuse of replies; wiped scans | Stricter. |
| The tests of idle connections, large statements and documents; the audit's reader of closing sockets | As strict. |
| `TestNoPageIsReusedWhileItCanBeRead` has fewer keys | We saw it still catch its mutant. |
| Older mutants that were ported; the test of a node's introduction, which moved | The same mutations and cases. |
| The audit's sockets and alarms after a release | Stricter. |
| The audit's E10 leaves out inspections | Narrower, and right: the reference limits the wait only of an operator's request that changes something. |
| The audit's T2 lets an alarm wait behind a relay to a recovering actor | Narrower, and right: that is a cost of the fault. It has its own test. |
| The audit's Y2, homes and close codes | They allow more only for kinds that fail over, or in an evacuation. A socket of such a kind may close in any datacenter's outage, which is broader than it need be. |
| The simulator skips `healQuorum` in evacuations and retirements | Older seeds are as before. The new ones do not require service from a bare majority. |
| The simulator's scheduled kind is never lazy | No older seed changed. Schedules of lazy kinds are not simulated. |
