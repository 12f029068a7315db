# A home on old disks went on without replicated writes

Found by a review of the promises, and shown on real processes by an outside test.

**How it showed.** Five writes were answered as `replicated`. The home went back to disks from after the first, and started while its standby was down. The actor took a sixth, and ended with two.

**The cause.** A rejoin needs only enough datacenters to vote safely, and the standby was the only witness. Only kinds that always wait were held for it, since old disks cannot know which other calls have asked to be replicated.

**The fix.** A majority knows. Before a kind's first replicated answer, the shard names that kind and the holder in its Renews (`directory/promises.go`). A rejoin learns the names, and holds those kinds until those holders have answered or are declared lost. A holder's name is taken back once the standbys have all that it had. The simulator and the checker of P9 have lost their excuses for this.

**What lost.** A flag on the actor goes back with the disks. Holding every kind would stop users who never ask for replication. Waiting for every datacenter would let one that is evacuated and switched off stop them for good. Naming each actor would cost each a round trip to a majority.

**Cost.** After a restart with the standby away, such kinds wait even for `local` calls. A cut alone stops no `local` call, and an operator's vouch in a cut lifts the wait. A home and a standby that are cut off from the majority cannot give a kind its first replicated answer in a shard. It needs cluster version 3.

**Test.** `TestOldDisksWaitForTheHolderOfAReplicatedWrite`, and the others in `promises_test.go`.
