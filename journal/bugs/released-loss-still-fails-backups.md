# A backup failed for a loss that had been released

**This bug is open.** Found by an outside test of the operator's tools. 0.2.0 has it too.

**How it showed.** A home was backed up, lost its disks, and had that loss released. It restarted, and its actors moved. The next backup to the same name failed for "a loss that has not been released", until a second release.

**Cause.** An actor whose note names a loss since the file is taken to have met every loss that its earlier homes can have marked it for (`shard/home/earlier.go: check`). That is each stay's last life, here the harmless restart's, which no release has covered.

**Why it stays.** That rule covers homes of earlier releases, which add nothing to the binding. Without it a file that has lost writes could be replaced. Nothing was built.

**Left to try.** Have a move say in the binding that its list of past losses is whole, and skip the stays then.

**Test.** `TestARestartAfterAReleaseKeepsNoFileOfAnActorThatThenMoves` shows it, and is expected to fail.
