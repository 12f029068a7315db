# A failover blocked a list of datacenters for a week

Found by an outside test of lists of datacenters. 0.2.0 has it too.

**How it showed.** A home was cut off for 5 s while its actors were called, and they failed over with every answered write. A later list that left out that home failed for 7 days.

**Cause.** The former home kept its state as a copy. That had a last Save which had never been copied, and so never answered. It was above the revision that the actor had gone on from, and was set aside.

**Fix.** A recovery that is complete notes which stay it has ended, and that note goes wherever the state does, until a loss or a restore. The stay then counts among those [of which the state has every answered write](restart-under-load-blocks-list.md).
After a failover that is not complete, the copy is set aside as before.

**Cost.** `Restoration` has a new field, for the last five such stays.

**Test.** `TestAFailoverSetsAsideNoWriteThatWasNeverAnswered`.
