# A dead node's sockets closed at 12 a second

**How it showed.** Found by an outside test under load. A minute after their node was killed, 547 of a replicated actor's 1,500 close hooks had run.

**Cause.** A sweep waited for each close before it asked for the next, and each waited for the standby.

**Fix.** A sweep has up to 64 calls under way. A fixed window would fill the queue of an actor with slow hooks, so it grows only while replies take under a second. A call may wait about that long behind a sweep.

**Test.** `TestASweepClosesManyConnectionsAtOnceUnlessTheirHooksAreSlow`.
