# Sockets shut out callers

**Found by** the simulator, with seed 17593186044493.

**How it showed.** A call to an actor of the caller's own datacenter was refused at once as `overloaded`, against P5. Its line was gone within half a second.

**Cause.** The line had 9 calls and 32 sockets' events, and reckoned 699 ms for each. [Sockets had gained a share](socket-starves-behind-calls.md), but callers had none.
And three replies had come after that gap, which was charged to the first alone.

**Fix.** Callers have a quarter of a call's time, as sockets do. A gap is divided among the whole bunch that ends it. A first guess, that two generations' wakes had passed for a slow actor, was wrong.

**Test.** That seed, in `TestRestores`, and `TestCallersHaveAShareOfALineThatSocketsKeepFull`.
