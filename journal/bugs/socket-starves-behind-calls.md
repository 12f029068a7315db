# A socket got almost nothing through while callers overloaded its actor

**How it showed.** Found by an outside test under load. In 30 s the actor handled 1,424 calls, and 9 of 151 messages.

**Cause.** Lasting overload keeps a key's line at the length where it refuses. A caller loses one call by a refusal. A socket loses every message behind it too, shrinks its window to one and backs off, so callers took each free place.

**Fix.** A line takes sockets' events until those alone fill a quarter of a call's time, however long it is. Our first try measured that by the line's pace, and changed nothing: the socket was at another gateway than the callers, where their queue passed for its own slowness. So it goes by the least time between two events' ends, up to 128 events. To exempt them altogether would let many sockets crowd out callers. Under overload, callers now get as little as half of the actor.

**Test.** `TestSocketsHaveAShareOfALineThatCallersKeepFull` and `TestSocketsKeepTheirShareBehindAnotherGatewaysCalls`.

**It showed again,** in two runs of three, each time with 9 messages. We suspected the callers' own share, wrongly. After a refusal a socket sends one message at a time, and the time between those is again the whole queue.
If that was over half of a call's time, the second message was refused, so the socket never got far enough to show its true pace. Now only two events that were in the line together count, and until there have been such, a line takes four.
So a slow actor can be sent four events where it was sent one or two, once in each line's life. `TestASocketThatWasSetBackGetsItsShareAgain` shows it.
