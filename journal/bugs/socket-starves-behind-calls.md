# A socket got almost nothing through while callers overloaded its actor

**How it showed.** Found by an outside test under load. In 30 s the actor handled 1,424 calls, and 9 of 151 messages.

**Cause.** Lasting overload keeps a key's line at the length where it refuses. A caller loses one call by a refusal. A socket loses every message behind it too, shrinks its window to one and backs off, so callers took each free place.

**Fix.** A line takes sockets' events until those alone fill a quarter of a call's time, however long it is. Our first try measured that by the line's pace, and changed nothing: the socket was at another gateway than the callers, where their queue passed for its own slowness. So it goes by the least time between two events' ends, up to 128 events. To exempt them altogether would let many sockets crowd out callers. Under overload, callers now get as little as half of the actor.

**Test.** `TestSocketsHaveAShareOfALineThatCallersKeepFull` and `TestSocketsKeepTheirShareBehindAnotherGatewaysCalls`.

**Still open.** On the merged code the same load showed it again in one run of two, on a busy machine: 9 of 151 messages, and then 150 of 150. Callers were given a share of the line after this fix, which is the first suspect.
