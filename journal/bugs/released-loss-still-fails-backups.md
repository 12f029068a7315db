# A backup failed for a loss that had been released

Found by an outside test of the operator's tools. 0.2.0 has it too.

**How it showed.** A home was backed up, lost its disks, and had that loss released. It restarted, and its actors moved. The next backup to the same name failed for "a loss that has not been released", until a second release.

**Cause.** An actor whose note names a loss since the file was taken to have met every loss that its earlier homes can have marked it for (`shard/home/earlier.go: check`). That is each stay's last life, here the harmless restart's, which no release had covered.
The rule is for moves by builds that added nothing to the binding's past losses.

**Fix.** A move says in the binding that its past losses cover its stays, if the actor had no stay before or that was said already. The stays are then left out.

**Why that frees no other file.** Only a move writes a stay, or raises its mark for a late loss. The same move adds every loss that its home can have marked the actor for to the past losses, which nothing but a destroy clears. So such a stay adds only lives in which nothing was lost.

**Cost.** Three bytes in the binding of an actor that has stays. An actor that got a stay before `berth upgrade finish` keeps the old rule, and may need the second release.

**Test.** `TestARestartAfterAReleaseKeepsNoFileOfAnActorThatThenMoves`.
