# A former home restored an actor that had failed over

**How it showed.** Mixed seed 5571603821741658850: a home that was cut off wrote a backup over an actor that had left it eight seconds before.

**Cause.** Only a restore's verdict waited for anything abroad. So nobody was told of a restore that did not count, but the state was erased, and a failover may need its former home's.

**Fix.** Each page needs the failover lease, as a call does.
A review found that too little: the first page waits for the actor to stop, and the lease may end meanwhile. So it is checked again after the stop.

**Tests.** `TestAHomeWithNoLeaseRestoresNothing`, `TestAHomeThatLosesItsLeaseDuringTheStopRestoresNothing`, `TestAHomeThatLosesItsLeaseTakesNoFurtherPage`, two mutants, and the seed.
