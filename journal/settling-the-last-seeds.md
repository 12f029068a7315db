# Settling the last failed seeds, and two loose checks
<!-- topic: Knowing that it is right -->

This continues [the sweep of mixed seeds](every-feature-mixed.md), and [a second reading](audit-checks-that-can-fail.md). The changes to checks on this page have had [a second reader](second-reading-of-swaps-and-names.md#the-remaining-changes).

## Checks that were wrong

| Seeds | What was wrong | The replacement |
|---|---|---|
| 5517474933025708880, 918736695807552883, 865272941906946201, 900861934274811782, 396318005161194581 | A failover, or all keys' replicated calls at once, were timed with lazy actors of 24 KiB and a standby's queue that carries 4 KiB in a round trip. No shard has a queue under 64 KiB, though [one of its senders can](second-reading-of-swaps-and-names.md#a-limit-that-the-tiny-queue-hid). | The tiny queue stays through all faults. With it, replicated calls must then succeed two at a time, and a failover within 25 s. The running leaders then get 64 KiB, and both old checks follow with their old limits (`test/sim/tiny_queue.go`). |
| 903552508947434354, 166088515642142822 | The last restore had to finish in 30 questions. A bundle takes two if its actors live elsewhere, and these files had more than 15. | It has 30, or two for each bundle if that is more. Its 25 s are the same. |
| 5495167389286396388 | A wipe took a task and the receipt of the call that had started it. The repeated call started a second task, and Berth gave that the same key. But the simulator had put the task's random ID in its steps' names, so their calls had new keys. | Steps are named without the ID. The check is unchanged, and now covers a task that is started again. A first replacement let the two tasks have a child each, which a second reader found needless. |
| 864708755000920461 | An actor with no hook went on with restored state, which an operator had accepted. It failed over before a write of its was copied, and the check had forgotten the acceptance. | The acceptance holds after a failover, for that very count only. |
| 5496151897869853133 | A failover had to take the copy of any holder whose name its new home knew by the end of the recovery. [A name that comes after the lease's end confirms no write.](bugs/late-name-confirms-a-write.md) | A holder is spared if neither that home nor a majority knew of it when the lease ended. The state must still have every answered write. |

Three of the first five no longer failed, by chance. On the commits where they did, each passes if its queue grows just before the check that failed.
Starting such seeds with 64 KiB would have been simpler, but lazy actors would never have met a full queue. An election to change the size would have wiped out a leader's mistakes.

One trace also showed a new home sending an awaited state a second time, from its first page, once it had chosen its standby. That was left as it is.

## A backup that omits an actor that fails over

Any earlier fault had excused that, for good. `test/sim/failover_backups.go` now asks for a reason during the backup, or in the 2 s before it: a fault or a rejoin of the home, or of so many voters or links that it had no majority. A lease that has ended, or whose end was voted on within two leases' time, is one too.
At the end of every seed with failovers, each home's backup must have all such actors.

The first form knew only of faults, and failed 2 of 500 seeds: a shard that is rejoining grants no lease, and one that has rejoined without some datacenter takes none.
The second failed 4 of 2,000. In three the end was being voted on, and the fourth was [a bug](bugs/ended-suspicion-cost-a-lease.md). The third, which looked for a vote on some disk, failed 1 of 7,000, whose proposer had been lost. In one of 2,000 more, the lease before had only just ended.
Two mutants, `backup_omits_what_has_failed_over` and `backup_needs_every_datacenter_for_a_lease`, show that each half can fail.

## A failover during the benchmark's setup

It had been only a note. To fail every such run would be wrong too, since [setup can stall a home's disks](bugs/flood-of-creates-caused-a-failover.md).
Each machine now reads its nodes' metrics once a second during setup. The run fails unless, at the failover or in the 6 s before, a node of that home had a pause, a commit or a sync of 2 s or more, or nodes of half the voters had.

On real processes, a home that was frozen for 7 s passed with a note. One that was cut off for 7 s, which setup knows nothing of, failed the run. Those were single runs by hand, and the automatic tests use made-up readings.
A stall of one node excuses any shard of its datacenter, since the metrics do not say which shard failed over.

## Fresh seeds

They ran on `1f54605a`, and on each later state of these changes.

| Test | Seeds | Failed |
|---|---|---|
| `TestEveryFeatureMixed` | 14,800 | One [bug](bugs/second-failover-hid-a-loss.md), and four surges |
| `TestMixedFeatures` | 3,752 | None |
| `TestBackupsOfActorsThatFailOver` | 11,500 | The nine above, and 864708755000938482, an interrupted restore, which passes now that incoming state is staged |

The surges are 890625481025180332, 889461063851727382, 921076455556537082 and 35819001758757254. All have lazy keys, and fail as in [large writes outlast a surge](bugs/large-writes-outlast-a-surge.md). Only the last one's trace was read.
