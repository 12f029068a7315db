# A recovery waits for a datacenter that holds nothing

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../evacuation.md). After a declaration, any silent datacenter, even an evacuated one, stops every recovery.

**Cause.** The search for the newest copy asks every datacenter that has not been declared lost.

**What was tried, and undone.** A datacenter that found neither actors nor copies decided that it was *vacant*, and took no copy until a majority had decided otherwise. A recovery went without it, once a majority had confirmed that record since the loss.
"Emptied" alone is not enough, since such a datacenter may become a standby again, and the recovering home may have missed that.

An outside test found two faults in that.

- [A home that was cut off with the vacant datacenter](vacant-standby-refuses-replicated-calls.md) could answer no replicated call, which is promised. That is worse than this wait, which is stated, and ends with a declaration.
- Actors that fail over still waited for it, if their home was declared lost before they had been recovered (`directory/failover_holders.go: HoldersFor`).

While an evacuated datacenter may take a copy with no majority, nobody else can know that it has none.

**Tests.** `TestARecoveryDoesNotWaitForAnEvacuatedDatacenter` and `TestARecoveryDoesNotWaitForADatacenterThatNeverHeldACopy` show it, and are expected to fail.
