# A backup was ranked by when it began

A tester of the operator's tools found it, on separate processes. A tester of the order of states found the part that is in the command.

**How it showed.** A backup of a took 4 s, and read an actor last, so it had a write that came after it began. b's backup began later, and read the same actor before that write.
Restoring both left the actor without the write, and reported success. If a's disks went back to just before the write, the restore printed `newer:`.
Once homes went by revisions, the command still offered b's file first. Callers wrote on top of that, and the restore then refused a's file, and exited with an error.

**The cause.** Every state in a file had the date at which the file began. A state is no older than that, but may be newer.

**The fix.** Homes compare [revisions](clocks-order-backups.md), which are each actor's own. The command now orders its offers by the same rule (`shard/home/revision.go: Supersedes`, `ops/backup/order.go: Outdated`).
That also covers files whose dates a wrong clock has put out of order.

**Tests.** `TestABackupIsNotRankedByItsStart` in `internal/shard` and `TestARestoreOffersEachActorsNewestStateFirst` in `internal/ops/cli`, each with a mutant. `TestOutdatedFindsTheSameInAnyNumberOfPasses` in `internal/ops/backup`.
On separate processes with callers, all 20 actors lacked the write in two runs without the command's fix, and none in two with it.

**Cost.** The command compares about 500,000 states at a time, in some 100 MB. So a restore of several files reads them once more for each 500,000 actors before it begins.
It also holds the IDs of the states that it offers last. No format changes.

**Limits.** Files from a build that recorded no revisions are still ranked by when they began.

**Attacked.** Another tester repeated the case of overlapping backups on separate processes, and two random histories of writes, moves, overwrites, old disks and wipes. All 144 restored states were the newest in their files.
The changed `TestARestoreOffersEachActorsNewestStateFirst` keeps its three earlier cases and their expected orders. The mutant `restore_offers_an_outdated_state_first` still marks no state as outdated, and is still caught.
