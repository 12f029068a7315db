# A failover blocked a list of datacenters for a week

Found by an outside test of lists of datacenters. 0.2.0 has it too.

**How it showed.** A home was cut off for 5 s while its actors were called, and they failed over with every answered write. A later list that left out that home failed for 7 days.

**Cause.** The former home kept its state as a copy. That had a last Save which had never been copied, and so never answered. It was above the revision that the actor had gone on from, and was set aside.

**What was tried, and undone.** A recovery that was complete noted which stay it had ended, and holders then [erased copies from that stay](restart-under-load-blocks-list.md). But "complete" speaks only of the writes since the stay's last loss, so that [erased an only copy](failover-erases-copy-from-before-a-loss.md).

**Left to try.** Note the stay only if the former home said, with the copy, that it had had no loss.

**Test.** `TestAFailoverSetsAsideNoWriteThatWasNeverAnswered` shows it, and is expected to fail.
