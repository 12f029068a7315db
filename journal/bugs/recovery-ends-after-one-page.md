# A recovery over older state ended after its first page

**How it showed.** A home went back to old disks, and found a newer copy of two pages. It wrote the first, and then took the actor for recovered. The test found it before any release had the code.

**Cause.** An actor awaits recovery until its state has a new number. Recovery erased the older state with the restore's own function, and that had just been changed to take a new number, as every other change to state must.

**Fix.** Recovery erases with no number. That is safe, since a partial state has no revision, and an actor that awaits recovery is not sent.

**Tests.** `TestAHomeTakesBackWhatItsDisksLost` and `TestTheNextLeaderFinishesARecovery` in `internal/shard`.
