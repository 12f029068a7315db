# A late attempt at a move over HTTP could move its actor again

Found by a reading of the fix for [fetch-destroys-run-out](fetch-destroys-run-out.md), which had bred it. It was not shown on real processes.

**The cause.** With `Berth-Repeats: soon`, a move's token was only in the actor's history, which a failover can lose with the last second of its state. A framed client names the binding's version, and its deadline covers the way to the node. Over HTTP neither holds.

**The fix.** Such a move's token goes in the binding, as a caller's own key does. A move to the present home does that only if the actor can fail over, since it takes a new version and a restart.

**The test.** `TestAMoveThatMayComeLateIsRememberedThroughAFailover`.

**The cost.** 8 bytes of the binding for each of the last 256 moves. Over HTTP, a move to the present home restarts an actor that can fail over, as in 0.2.0.
