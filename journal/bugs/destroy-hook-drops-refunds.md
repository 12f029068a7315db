# A replicated kind's destroy hook ran out of time for its refunds

Found by an outside test of repeated work. The [notes of calls](../repeated-work.md) had bred it.

**How it showed.** A hook that refunded 20 wallets in 1.5 s now paid 14 or 15 in its 2 s. An alarm with 58 reads took 40 s with its retries, where it had taken 4.4 s.

**The cause.** Each call waited until a second datacenter had its note.

**The fix.** A replicated kind's turn saves one note that stands for any call, with its first. Later calls leave at once, and their own notes go with a later Save. The shared note is deleted when the turn ends.
To wait only for the local commit lost: a failover would lose the note, and a failover is just when work is away for long.

**Since then,** [notes have been taken out](../repeated-work.md), so no call waits for a Save of its own. `TestAnAlarmIsOwedUntilItsEndIsSavedEvenOnAFullDisk` and `repeated-work.test.ts` require that.

**The cost.** One call in 64 waits for a copy, which bounds a Save. If the host dies in the turn, the shared note stays until the work is done. After 9 minutes, calls with no note of their own are then in doubt, even if they were never sent.
