# Turning the standby on during a cut erased the only state

Found by an outside test of failover.

**How it showed.** The standby was off, a home was cut off, and the standby was turned on. After the heal all twelve actors answered `state_lost`, though no disk had been lost.

**The cause.** The others adopted the actors once they saw "on". The returning home learned of the adoptions before the setting, so `Holder.Keep` declined, and the home erased the state that the new home was asking for.

**The fix.** A former home keeps the state of any actor that had a lease, or may have been adopted from it. See [the rule](../turning-the-standby-off.md).

**What lost.** Adopting nothing until the home has seeded a standby would not help a home whose own view is right.

**Cost.** A move of such an actor under "off" leaves a copy for a moment.

**Test.** `TestAHomeThatMissedAnOnKeepsWhatWasAdoptedFromIt`, and `TestTurningTheStandbyOffAndOn` in the simulator.
