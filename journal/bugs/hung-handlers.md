# Handlers that never return stop their actor

**How it showed.** After eight tries of an alarm's hook had hung on an outside service, the actor refused every call as `overloaded`, for good. In a Go host 1,024 such handlers stopped every actor of their shard.
The host logged nothing, and `berth status` said that all was well.

**Cause.** A host counted the handlers that it had given up on, and started no more at those limits until one returned. None ever did.

**Fix.** Both hosts have dropped the limits. Only running the next handler can show that the cause has passed, so any limit ends in refusing an actor that could serve. Ending the generation at the limit would bound nothing either, since the handlers outlive it.
A handler that was given up on still saves nothing. Each overrun is logged. Once an actor's handlers have run on for 5 s, the host logs an error and names the actor in its heartbeats, and `berth status` shows a warning until they return or the host ends.

**Tests.** `TestAnActorOutlivesAnAlarmHookThatHangs`, `TestHandlersThatNeverReturnStopNoOtherActor` and `TestHandlersThatDoNotReturnAreReportedUntilTheyDo` in `internal/sdkcore/host`, twins in `overrun.test.ts`, and `hang` in `TestConformance`.
The third replaces `TestRunawayHandlersAreBounded`, which demanded the refusal. `TestAHandlerStartsOnlyForAReaderAndUnderALease` now looks at the count itself. Both changes were checked independently.

**Cost.** `Heartbeat` and `HostReport` have two more fields. Only the host's memory budget now bounds such handlers: each keeps [its goroutine, its request and its typed state](hung-handlers-keep-memory.md), and a host that they fill says `full` and sheds its actors like any other.
Nothing bounds the processor time of Go handlers that spin for ever.
