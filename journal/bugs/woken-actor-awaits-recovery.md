# The sweep passed an actor that later awaited recovery

**How it showed.** In one simulator seed of 3,000, an actor was never recovered. It had been adopted while its namespace's standby was off, and the standby was then turned on.

**A wrong guess, which was a bug too.** The sweep passes an actor that is awake. If that had saved nothing, it had no new number when it fell asleep, so it awaited recovery, and nothing looked for it again. A test showed that, but the seed's actor had never woken.

**Cause.** A move had begun while the standby was off. An actor does not await recovery during a change, so the sweep passed it, and saved that it was done. The move then failed. Either way the actor would have stopped in any cut, and could have held its namespace's watermark back.

**Fix.** A pass that meets such a change calls for another. An actor that has been woken since its loss was recorded no longer awaits recovery, which its placement shows. One that was woken before a late witness showed the loss still does.

**Tests.** `TestTheSweepComesBackForAnActorWhoseMoveFails`, `TestAnActorThatRanWhileTheStandbyWasOffDoesNotWaitOnceItIsOn` and `TestAnActorThatOnlyReadBeforeALossShowedIsRecovered` in `internal/shard`.
