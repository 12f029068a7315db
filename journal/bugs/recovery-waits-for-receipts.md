# A short rollback stopped busy actors for 30 s

A reading of the documents and the journal found it [written down as a limit](../waiting-for-receipts.md).

**Cause.** Brief receipts, whose keys Berth chose, were not copied, so a copy could run only once those had expired.

**Fix.** A delta or a whole state now takes up to 32 KiB of them (`shard/standby/send_frames.go: leavesOut`), as that of a replicated kind takes all. Hosts, holders and formats are unchanged.

**Why no call can run twice for it.** The rule for waiting is the same: one function decides to leave a slot out, the delta then says so, and the copy waits. A copy that does not wait has each slot of the last 30 s, so a repeat finds its receipt.

| Option | Verdict |
|---|---|
| Copy them all | Not built. An actor with 20,000 calls a second has tens of megabytes of receipts, which would go with its few bytes of state whenever that is sent whole. |
| Copy small slots in deltas only | Built first, and the test still failed: an actor's first Save goes as a whole state. |
| Copy them though the copy is behind | Not built. They would take the place of writes that are overdue, and trade a wait for a loss. |
| Digests of their keys, or admitting first attempts | Not built. Both need new rules in every host. |

**Cost.** One more key at the standby for most Saves of calls, where there were about two, and the replies' bytes between datacenters and on its disks. In three alternate runs each of `docs/measure.sh load 0.25`, an operation took 232 µs against 231, and the p99 overhead was 19 ms against 18.5. Space amplification rose from 4.25 to 4.83, and a node's peak memory from 863 to 970 MiB. It may be why [the p99 is higher at 0.35](../second-bug-round.md#what-the-fixes-cost).

**Tests.** `TestABusyActorServesSoonAfterAShortRollback` and `TestARecoveredActorHasItsBriefReceiptsOrWaits`, and in the simulator `TestCopiedReceipts`.
The other tests of leaders and seeds of the simulator copy none, and so still exercise the wait. 915 seeds of the standby, failover, evacuation and lists also ran once with the receipts copied, and none failed.

**Still open** for an actor with more receipts than that, or whose shard's copy was behind. `TestAnActorWithLargeRepliesServesSoonAfterAShortRollback` is expected to fail.
