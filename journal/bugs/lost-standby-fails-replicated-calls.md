# A large actor's replicated calls fail when its standby does

**This bug is fixed in part.** Found by the simulator. The seed was given a larger queue, and the limit was written into the reference.

**Cause.** A replicated answer needs the actor's state in a second datacenter. Once the standby is silent, the home sends the whole state to another, a window in each round trip.
On a node with many shards for its memory that window is small: 32 MiB took 12.5 s with one of 180 KiB.

**Fix.** While a detour has a large state to send, its window grows by what is answered within 400 ms, up to eight times the usual or 4 MiB. A slower answer, or a node that is short of memory, puts it back.
A fixed wider window was written first, and taken out by reasoning: all of a node's shards lose their standby together, and their first burst could make the next holder seem silent too, which starts every upload again.

**Cost.** Up to seven more windows of memory for a shard while it sends such a state.

**What is left.** Some size is always too large. Only a second copy that is kept up to date beforehand would mend that, and it would double the traffic and disk space of large actors.

**Tests.** `TestALargeActorsReplicatedCallsOutlastItsStandby`. `TestALargeActorsReplicatedCallsOutlastItsStandbyWithLittleMemory`, which has 48 MiB and a window of 32 KiB, is expected to fail.
