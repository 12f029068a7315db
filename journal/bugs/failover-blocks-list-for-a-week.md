# A failover blocked a list of datacenters for a week

Found by an outside test of lists of datacenters. 0.2.0 has it too.

**How it showed.** A home was cut off for 5 s while its actors were called, and they failed over with every answered write. A later list that left out that home failed for 7 days.

**Cause.** The former home kept its state as a copy. That had a last Save which had never been copied, and so never answered. It was above the revision that the actor had gone on from, and was set aside.

**What was tried, and undone.** A recovery that was complete noted which stay it had ended, and holders then [erased copies from that stay](restart-under-load-blocks-list.md). But "complete" speaks only of the writes since the stay's last loss, so that [erased an only copy](failover-erases-copy-from-before-a-loss.md).

[The record of jumps](release-erases-only-copy.md) does not help: this copy really has a Save that its actor lacks, and no disk says whether that was answered.

**Left to try.** The former home's word that it had had no loss is not enough, since it may [give that from other disks](returned-standby-erases-only-copy.md).
It could erase its own state, and no other copy, if the recovery was complete, took a revision from the same life, and the adoption ended that very life. This was only reasoned about. A mistake in it erases an only copy, and a list that waits is the milder bug.

**A second form,** found by an outside check of clients' records. A home restarts cleanly, and an actor writes and moves while the standby is down. Another outside test needed no fault: the move may just come before that write is copied. The move names only the state that it took, and the record of the jump stays behind, so the standby sets its copy aside.
A move could carry those ancestors in the binding. That erases more, and was not built.

**A third form** is a cost of [keeping what a move may have left behind](returned-home-erases-moved-actors.md), found by an outside test of that fix. With the standby off and five datacenters, a home was cut off as actors moved. Their new home restarted, and they wrote and moved again. After the cut, 1 or 6 copies were set aside though no disk had gone back, and the failed list advised turning off a standby that had never been on.
It showed in two runs of five, and in none of three before that fix or of two on 0.2.0, which are few runs. The cause is by reading: `shard/standby/hold_spare.go: Keep` cannot tell a home that hears of the second move first from one whose disks went back. Erasing there is what lost data, so no fix was tried. This form has no test of its own.

**Tests.** `TestAFailoverSetsAsideNoWriteThatWasNeverAnswered` and `TestAMoveAfterACleanRestartSetsNothingAsideThoughTheStandbyIsAway` show the first two forms, and are expected to fail.

An outside test also met it, in three runs of three, when actors that fail over were moved amid cuts or kills, with no calls. The cause of that form was not found, and no test shows it.

Since 0.4.0 such copies [do not expire](set-aside-copy-expires.md), so the list waits until an operator discards them.
