# A home that got its disks back erased the only copy of answered writes

Found by an outside test of the operator's tools. 0.2.0 has it too.

**How it showed.** A home answered writes in a cut, and was restarted with its disks not mounted. Its actors took their older state back from the standby. It was then restarted on the right disks, and all 12 writes were gone, from the actors and from every salvage.

**Cause.** The first recovery gave the older state a later number. The second took that copy, and erased the home's own state without asking, as a holder does, whether the copy had its writes.

**Fix.** Before a recovery replaces a home's own state, it sets that aside for 7 days (`shard/standby/hold_own.go`), unless the copy, or the state that a loss or a restore had it go on from, follows the state's last write with no jump in the generation.
The pages are copied one to a commit, and the record calls them partial until the last. The state is replaced only after that, so a new leader starts again.

**Cost.** Such a recovery needs room for the own state once more, and a commit for each of its pages. Those states block a list of datacenters that leaves out the home. A rollback to disks from before a restart [looked the same at first](rollback-fills-the-disk.md).
`CopySetAside` has a new field. A salvage by 0.2.0 ignores it, and would read a partial state as whole.

**Not done.** If the actor has not written on the other disks, its own state is plainly the newer, and could be kept in place. It is set aside all the same, and the actor is told of a loss.
A restore that replaces older state sets nothing aside.

**Tests.** `TestAHomeThatGetsItsDisksBackSetsAsideWhatItsRecoveryReplaces`, and for the other direction `TestARollbackWithinOneLifeSetsNothingAside`.
