# A large actor's replicated calls fail when its standby does

**This bug is open.** Found by the simulator. The seed was given a larger queue, and the limit was written into the reference.

**Cause.** A replicated answer needs the actor's state in a second datacenter. Once the standby is silent, the home sends the whole state to another, a window in each round trip.

**Left to try.** A second copy of large actors that is kept up to date beforehand. It would double their traffic and disk space.

**Test.** `TestALargeActorsReplicatedCallsOutlastItsStandby` is expected to fail: 32 MiB takes 12.5 s with a window of 180 KiB. With one of 4 MiB it passes.
