# A node's clock that was ahead made alarms up to 7 s late

**How it showed.** [An audit on many machines](../audit-machines.md) found it. With three nodes an hour ahead, 16 alarms were 0.02 to 6.06 s late.

**Cause.** The node rings early, the host ignores that, and the node repeats the ring after twice as long each time, up to 6.4 s. The alarm fell due in the midst of a wait.

**Fix.** The wait stops doubling at 0.8 s. A ring still ends after 13 s. To restart the rings when the clock steps back was rejected, since that does nothing for a clock that stays ahead.

**Cost.** A ring that is never answered is sent 20 times, and not 9. While the clock stays ahead, an alarm can also fall due in the pause of up to 3 s between two rings.

**Test.** `TestAnAlarmIsOnTimeThoughItsNodesClockIsAhead`.

**Still open.** That test's alarm falls due during a ring. `TestAnAlarmIsOnTimeWheneverItFallsDueOnANodeWhoseClockIsAhead` also tries the pause between two, and is expected to fail.
