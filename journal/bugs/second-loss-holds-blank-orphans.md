# Orphans that had saved nothing were held once their standby was lost too

**How it showed.** In the audit of promises, a datacenter was lost and declared, and the status then showed no lag. Its standby was lost next. 90 orphans of the first, which had never saved and which nobody had called, answered `held_for_restore`.

**Cause.** An orphan with no copy is not adopted in the background. It may start empty only on the strength of its home's watermark, and only the standby had that.

| Option | Verdict |
|---|---|
| Adopt those orphans too | Rejected. There may be millions, and each would cost a decision in every datacenter, and then have state. |
| Put the watermark in the declaration | Rejected. It would outlive the copies. If the standby were lost before it had adopted its orphans, actors that had state would start empty. |
| Pass it on once every orphan that has a copy is adopted | Chosen. Any orphan that is left then had none. |

The first version of that was wrong, as one simulator seed in 1,200 showed within minutes. An orphan was adopted, and waited out its 30 s. The watermark was passed on, the standby was lost, and the actor started empty, with a time after its last write.
So a watermark that was passed on now counts only in an adoption that is claimed after it came. Such a claim cannot win for an orphan that had a copy, since that one's next version is decided already.

Until then the holder also counts its orphans as lag, which nothing had done.

**Tests.** `TestAnOrphanThatSavedNothingStartsEmptyAfterItsStandbyIsLostToo`, `TestAnOrphanWhoseOnlyCopyIsLostBeforeItIsRecoveredIsHeld` and `TestAnOrphanWhoseOnlyCopyIsLostBeforeItIsAdoptedCountsAsLagAndIsHeld` in `internal/shard`.

**Back in part.** At `c96a7fc0` the audit's `again 0` and `again 2` again held such orphans, 21 and 5 of them, until a release. [A replacement lacked the watermarks](lag-hides-orphans.md), and with that fixed both seeds [passed once](../audit-promises.md#at-060a0aea-after-the-last-fixes). [The run](../audit-promises.md#at-c96a7fc0-the-standby-copy-upgrades-and-the-new-rules) has the details.
