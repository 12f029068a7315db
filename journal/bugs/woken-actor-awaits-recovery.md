# An actor that ran with no standby awaited recovery once it slept

**How it showed.** In one simulator seed of 3,000, an actor was never recovered. It had been adopted and woken while its namespace's standby was off, and had saved nothing. The standby was then turned on.

**Cause.** The sweep passed it over, since it was awake. When it fell asleep it had no new number, so it awaited recovery, and nothing looked for it again. It would have stopped in any cut, and could have held its namespace's watermark back.

**Fix.** An actor that has been woken since its loss was recorded does not await recovery. Its placement shows that. One that was woken before a late witness showed the loss still does. The sender also calls for another pass if it waits for an actor that nobody is recovering.

**Tests.** `TestAnActorThatRanWhileTheStandbyWasOffDoesNotWaitOnceItIsOn` and `TestAnActorThatOnlyReadBeforeALossShowedIsRecovered` in `internal/shard`.
