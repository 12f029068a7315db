# A stopping actor's refusals made it look slow

**How it showed.** Seed 122 of the simulator broke P5, once idle sessions had changed its course. An actor was rescheduled during a handler of 1.8 s. Its gateway then refused two of eight waiting calls as `overloaded`, though each had 9 s left and took 5 ms.

**Cause.** A gateway takes an actor for slow only if its replies are far apart in two spans running, so that one long handler does not count. The host had refused a call as `stale_route` halfway through that handler.
That counted as a reply, and cut one long span into two.

**Fix.** Such a refusal says nothing of an actor's pace, and is not timed (`gateway/admit.go: timeCall`).

**Test.** `TestOneSlowHandlerOfAStoppingActorRefusesNoCall`, in `internal/gateway`.
