# A clock that was wrong could have a backup replace newer state

A tester of the operator's tools suspected it, and a test of the shard confirmed it.

**How it showed.** A restore replaces state that an actor has not changed since a loss or a restore, if the file is newer. It compared the file's date with that of the disks, of an overwrite, or of another file.
If the file was dated by a clock that was ahead, it replaced newer state, or undid an overwrite. If that clock was behind, the restore printed `newer:` and left the actor without the file's writes.

**The cause.** Those dates are on different wall clocks. The file's was on that of whatever machine ran `berth backup`.

**The first fix.** The command dates a file by the moment at which the first leader to answer proved its lead (`ops/backup/take.go: begin`). That left the nodes' clocks, which may differ or be set back.

**The fix.** States are ordered by their *revisions* (`shard/home/revision.go`). A revision is the generation in the actor's binding, and then the generation and number of its last Save.
Homes kept all three already, and they rise through moves, adoptions and losses of data. Each actor in a backup or a salvaged file has one, and so has the note of state that a loss has left or a restore has given.
An overwrite takes one above every earlier Save and below the next.

Generations can be out of order in one case that a home can see: an operator has vouched for old disks, which had forgotten higher ones. If the lower of two was given on a vouch, the dates must agree with them.
Otherwise the verdict is `UNORDERED`: nothing changes, and the command names the actor and exits with an error.

**Options that lost.** Dates that never go back: a shard on old disks, or one that adopts an actor, does not know the dates that were lost. The shard's beat: a deposed leader goes on raising it in its own log, with no write of the actor.

**Tests.** `TestTheNodesClocksOrderNoBackup` and those in `revision_test.go`, in `internal/shard`, with six mutants. `TestTheOperatorsClockOrdersNoBackup` and `TestABackupIsDatedByTheClustersClock` are for the first fix.
Seven earlier tests of the order now run twice, the second time with files that have no revisions, or the order by dates would go untested.
The simulator dates its files by a node's clock, where it used the true time, and requires that no restore replaces a write that was made after its backup had ended.
Of 1,200 seeds with restores and wrong clocks, 8 break that if dates decide, and none if revisions do.
On separate processes, with nodes built to read their clocks an hour ahead during the earlier of two backups, a restore of both left out a write if dates decided, and had it with revisions.

**Cost.** About 10 bytes for each actor in a file, and two more reads to back it up. The new fields are optional, so no version changes. An older command counts `UNORDERED` as a failure, with no reason.

**Limits.**

- If a file or a note is from an older build, or an older command restores the file, only the dates can be compared. So it is for a salvaged disk that may lack the record of the last Save. Take new backups after an upgrade.
- The time that a hook is given is still a node's, and so is the time for which a backup [follows actors that have left](../moves-between-backups.md).
- If a shard [goes on from old disks with no rejoin](unwitnessed-rollback.md), it may give a generation twice. Of two states that each have writes which the other lacks, a restore may then prefer the earlier. The dates preferred the later.

**Attacked.** A tester of the order of states gave 24 actors random writes, moves and overwrites, between rollbacks, empty disks and restores of old files, on separate processes with right clocks.
All disks were then emptied, and random backups and salvaged files were restored in random order. In all 144 cases the actor ended with the state that was written last.
But the command [still ordered its offers by dates](backup-ranked-by-start.md), which is fixed. The tester also checked the changes to the seven tests and to the simulator, which remove no check.
