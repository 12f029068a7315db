# A second restart of just under 3 s could miss the lease

**How it showed.** With one of three nodes dead and the datacenter cut off, P7 promises service after a second node restarts, if it is back within 3 s.
Restarts of 2.8 s and more waited for the heal instead, [on real processes](status-tells-suspension-early.md). In the store's simulator, one of 2.9 s waited at four of the five ticks between two questions. Nothing is lost.

**Cause.** The other voter's lease lasted 3 s from the last of its questions that was answered, and it asked twice a second. So up to half a second of the lease had gone before the restart began.

**Fix.** It has two parts, and needs both.

- While a shard has two voters, they ask at every tick. That leaves a gap of 0.1 s. By itself, it let a restart of 2.9 s be served at only two of five phases.
- From cluster version 3 the lease is 3.2 s, which covers that gap and a round trip. A node of this release always waits out the longer lease before it leaves another out, but counts on it only at that version, when no peer can run a release that waits for less.

**What failed.** A lease of 3.6 s with no more questions keeps the promise too. But a takeover must outlast the lease of the node that it leaves out, and `TestTwoVotersRecoverBesideADeadNodeOnAnyOneDisk` then missed its limit.
The new process cannot make up for the gap: on an old disk, it does not know what the last one did once its promise had run out.

**Tests.** `TestASecondRestartOfUnderThreeSecondsServesInACut`, `TestASecondRestartOfJustThreeSecondsServesInACut` and `TestALeaseIsNoLongerThanAnEarlierReleaseWaits`. The store's simulator now runs as a cluster of the newest version.

**Cost.** A takeover that leaves a node out comes up to 0.2 s later. A shard with two voters asks five times as many questions. Until an upgrade is finished, the limit stays at 2.5 s.
