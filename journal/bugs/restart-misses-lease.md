# A second restart of just under 3 s can miss the lease

**How it showed.** With one of three nodes dead and the datacenter cut off, P7 promises service after a second node restarts, if it is back within 3 s.
Restarts of 2.8 s and more waited for the heal instead, [on real processes](status-tells-suspension-early.md). In the store's simulator, one of 2.9 s waits at four of the five ticks between two questions. Nothing is lost.

**Cause.** The other voter's lease lasts 3 s from the last of its questions that was answered, and it asks twice a second. So up to half a second of the lease has gone before the restart begins.

**Still open.** A lease of 3.6 s was tried, and keeps the promise. But a takeover must outlast the lease of the node that it leaves out, so it comes later, and `TestTwoVotersRecoverBesideADeadNodeOnAnyOneDisk` then missed its limit.
It would also be a change of protocol. During an upgrade, a node of the old build would go on without one that still counted on its lease, which is what the lease is there to prevent. So it was undone.

Asking at every tick would narrow the gap to 0.1 s and not close it, for five times the questions. That was not tried.
The new process cannot make up for the gap: on an old disk, it does not know what the last one did once its promise had run out.

**Tests.** `TestASecondRestartOfUnderThreeSecondsServesInACut` is expected to fail. `TestASecondRestartOfUnderTwoAndAHalfSecondsServesInACut` shows what holds.

**Cost.** After a restart of 2.5 to 3 s, the shards may wait for the heal, or for the command that `berth status` prints.
