# A log that had lost its end passed for one with a torn write

**How it showed.** An outside test of the store killed a lone node and its host, and cut, zeroed or removed the newest file of the log. The node started without 90 of 100 acknowledged writes, and said that all was well.

**Cause.** Only a later frame gave damage away. Nothing outside the log said how long it had been.

**Fix.** After each sync, and before anything is acknowledged, the frame's number is written to `store/end` (`store/raftlog/end.go`). A log that is shorter is corrupt. That file is synced once a second, off the path of commits.
After a kill it is exact. After a power cut it may be a second behind, and damage to that second alone cannot be told from a tear. A salvage still reads what is left of such a log, and says that it is not all.

**The last second.** That left a silent loss on a lone node, so a node that is a shard's only replica now syncs the note before it acknowledges anything (`Log.KeepEndExact`).
No design needs fewer syncs. If only one preceded the acknowledgement, a power cut during it could leave the very bytes that later damage does, and the node must start in the first case.
With three replicas, a node that has restarted is never trusted to have kept its writes, and the other disk that acknowledged one still has it. Damage to both is [a rollback of both](unwitnessed-rollback.md).

**Options that lost.** Noting only the newest segment misses a cut inside it. Syncing the note with each write on every node would double the time of all commits.
Refusing a length that is not whole blocks would refuse what a full disk leaves on a file system with smaller ones.

**Tests.** `TestDamageToTheEndOfTheLogIsCorruption`, `TestDamageToTheEndOfTheOnlyLogIsCorruptionAfterAPowerCutToo`, `TestDamageElsewhereIsCorruption`, `TestMissingSegmentIsCorruption`.

**Cost.** A write of 12 bytes to the kernel's cache for each sync, and one more sync a second. A lone node has two syncs for each write of its log, one after the other.
In `BenchmarkCommit` on one store, three alternate runs on a busy machine, the median commit took 0.41 to 0.54 ms, against 0.26 to 0.27. Earlier releases ignore the file and leave it behind the log, which is harmless.
A replica of three with such damage is now set aside and refilled, where it used to count as an old disk.
