# Handlers that never return stop their actor

**Open.** Eight handlers that never return stop their actor for good, and 1,024 stop every actor of that host's shard, while `berth status` says that all is well.

**Cause.** A host counts the handlers that it has given up on, and refuses calls at those limits until one returns.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestAnActorOutlivesAnAlarmHookThatHangs` and `TestHandlersThatNeverReturnStopNoOtherActor` in `internal/host`, and one in `overrun.test.ts`.
