# A thawed leader's disk passed for newer than a backup of its successor

**How it showed.** A tester of the operator's tools froze a leader. The other two nodes acknowledged a write, were backed up, and died. The first then thawed.
Whether the shard went on from its disk or all three were salvaged, `berth restore` kept the state that lacked the write, and reported success.

**The cause.** A disk has two dates. The one that orders it among backups, `WrittenUntil`, was the present time, with no proof of leadership. A leader that has thawed, or is cut off, still appends to its own log.
The notes of an overwrite and of a late loss were dated in the same way.

**The fix.** All three go by the last proof of leadership (`shard/home/loss.go: stampProgress`). A write's date may then be earlier than the write, which must not let older state replace it:

- A backup proves the lead, and waits until the disks are dated by that proof, before it reads (`OnceDated`). So it has every write with an earlier date than its own.
- A page of a move is acknowledged only after the same wait, since the old home's backups know nothing of the new home's dates. So is a Save that comes before a leader's first proof.
- Each batch of Saves adds a millisecond, up to the present, so that of two salvaged replicas the one with more writes is the newer. A deposed leader can add only as many as it has batches in flight.

**Options that lost.** Dating only idle disks by the proof: a Save usually waits in a frozen leader's socket. Allowing the present for a while after each proof: a successor may begin within that while.

**Tests.** `TestAThawedLeadersDiskIsOlderThanABackupOfItsSuccessor`. For the other direction, `TestABackupNeverReplacesAWriteThatItLacks`, `TestAnArrivalIsDatedBeforeItIsAcknowledged` and `TestEachWriteMakesADiskNewer`. Each has a mutant.

**Cost.** One more local commit for each shard of a backup, and for each page of a move. The four transcripts that have a move show that, and differ in nothing else. No format changes.

**Limits.** A file has one date, that of its beginning. A disk from while the backup ran counts as newer, even for an actor that was read later. The dates are on the nodes' clocks. Both limits now hold only for files and notes that have no [revision](clocks-order-backups.md).

**Attacked.** A tester of the order of states repeated both cases on separate processes, and they held. Over 9,691 calls, while leaders were killed and frozen and an actor moved, no answer was lost or out of order.
By the code, a Save that waits for a first proof can be acknowledged after a later one of another actor, but not of its own: a host has one in flight for each. Posts and inspections still wait until the host has the beat.
The four transcripts have the same lines in the same order, some of them 1 ms later.
