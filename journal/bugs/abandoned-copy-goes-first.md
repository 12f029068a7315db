# The copy of a move that was given up was restored before a newer backup

A tester of [salvage-omits-arrival](salvage-omits-arrival.md) found it, on separate processes. That fix had brought it about.

**How it showed.** a crashed amid moves to b, which kept the copies. The actors went on in a, wrote, and were backed up. Later a's disk was emptied, and b was lost and salvaged.
One command restored all the files while callers retried. Some actors took a write on top of the old copy, so the restore then refused their backup, and exited with an error. With no callers, or with a salvage that reads no arrivals, each ended with its newest state.

**The cause.** An actor serves as soon as it is restored, so the command takes the newest file first. But a state may be far older than its file. An abandoned copy stays until the actor's binding next changes.

**The fix.** The command first finds the states of which an older file has a newer one (`ops/backup/order.go: Outdated`). It offers those last, in a second turn of their file (`ops/cli/restore.go: outdatedLast`).
That covers any state that is older than its file, such as one that a loss had left when it was backed up. The home still decides on each offer.

**Test.** `TestARestoreOffersEachActorsNewestStateFirst` in `internal/ops/cli`, with a mutant. On separate processes, 6 and 7 of 20 actors lacked an acknowledged write in two runs without the fix, and none in two with it.

**Cost.** A restore of several files [reads them again](backup-ranked-by-start.md) before it begins. A file with a second turn is reported twice, each time for the actors of that turn. No format changes.

**Limits.** The command can order only the files that it is given.

**Attacked.** A tester of the order of states repeated the case on separate processes, and it held. But an older state could still go first in two other ways, which are both fixed.
The command [went by dates](backup-ranked-by-start.md) where homes go by revisions, and it [fell back on an older file](restore-falls-back-on-older-file.md) after a failure.
