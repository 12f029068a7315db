# A backup failed for a loss that had been released

**This bug is open.** Found by an outside test of the operator's tools. 0.2.0 has it too.

**How it showed.** A home was backed up, lost its disks, and had that loss released. It restarted, and its actors moved. The next backup to the same name failed for "a loss that has not been released", until a second release.

**Cause.** An actor whose note names a loss since the file is taken to have met every loss that its earlier homes can have marked it for (`shard/home/earlier.go: check`). That is each stay's last life, here the harmless restart's, which no release has covered.

**Built, tested and taken out.** A move said in the binding that its past losses covered its stays, and the stays were then skipped. The test below passed, and so did the case on a cluster.
But it lets more earlier backups be replaced, on an argument that nobody had attacked, and this bug costs only a second release.

**Left to try.** The same, with an outside test of which files are kept. Both releases add to the past losses at each move, so the stays should matter only for moves by builds from before 0.1.0.

**Test.** `TestARestartAfterAReleaseKeepsNoFileOfAnActorThatThenMoves` shows it, and is expected to fail.
