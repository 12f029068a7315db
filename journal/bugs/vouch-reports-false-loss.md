# A true `--off` reported a loss that did not happen

**How it showed.** A node restarted, and the power failed before it had caught up. The leader's machine stayed off, and an operator said so with `berth dc vouch --off`.
The two other disks had every commit, yet the shard reported a loss.

**Cause.** A replica that restarts saves the end of the newest log as its floor, since its own disk may be an old one that had acknowledged that much. If neither remaining log reached the floor, those entries were taken for commits (`store/takeover.go: accountedFor`).
But the leader had known that nobody had acknowledged them.

**Fix.** A leader's answer says how far its entries have been acknowledged (`store/rejoin.go: shared`). The replica that joins saves that as a second floor, and only that one decides whether commits may be gone. Votes go by the first, as before.
Having said so, the leader takes no more acknowledgements from that peer in that term, since one from its last process may still be on its way.

A loss is still reported if the node that had the entries had itself restarted since it made them. Nobody then knows whether they were committed, so the loss may have happened.

**Tests.** `TestTrueVouchAfterARestartReportsNoLoss`, and for the other side `TestVouchAfterARestartReportsACommitThatMayBeGone`, in `internal/store`.

**Cost.** New fields in the hard state, and in the store's questions and answers. A question that is held up can make a leader ignore one follower until its next poll, for half a second.
