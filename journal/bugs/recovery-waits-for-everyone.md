# A recovery waited for a datacenter that held nothing

**Found by** a reading of the documents and the journal, where it was [written down as a limit](../evacuation.md). After a declaration, any silent datacenter, even an evacuated one, stopped every recovery.

**Cause.** The search for the newest copy asks every datacenter that has not been declared lost.

**Why "emptied" is not enough.** An emptied datacenter stays the standby, or becomes it later, for state that no other may hold. And the recovering home may have missed a cancellation, after which it is a standby like any other.

**Fix.** A datacenter that finds neither actors nor copies decides that it is *vacant* as well as emptied (`shard/directory/closure.go`). From its proposal on it takes no copy. If it is sent one, it first has the datacenters decide that it is vacant no longer.
A recovery goes without one that is vacant and silent, once a majority has confirmed the record since the last loss (`shard/recovery/vacant.go`).

**Cost.** `Closure` has a new field, which is set only from cluster version 3. The first copy that a vacant datacenter must take waits for a majority. It then counts as any other until it is evacuated anew.

**Tests.** `TestARecoveryDoesNotWaitForAnEvacuatedDatacenter`. `TestARecoveryWaitsForADatacenterWhoseEvacuationWasCancelled` and `TestAVacantDatacenterTakesCopiesOnlyOnceTheOthersKnow` each have a mutant.

**Still open.** A silent datacenter that is not evacuated stops every recovery, though it may never have held a copy. A home changes its standby without a majority, so that copying goes on in a cut, and nobody else need know whom it chose.
To name each holder first, as for a failover, would end the wait, but a home and its neighbour that were cut off together could then make no second copy. `TestARecoveryDoesNotWaitForADatacenterThatNeverHeldACopy` shows it, and is expected to fail.
