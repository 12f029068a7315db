# The release of a second loss freed a file that the first needed

The author of [restore-frees-newer-file](restore-frees-newer-file.md) saw it in the code, and a tester of that fix showed it on separate processes.

**How it showed.** An actor lost a write in b, was restored from an older file, and moved to c, whose disks then went back too. An operator released only c.
The next backup of a replaced the only file with that write, though b's loss had not been released. Without c's loss, the file was kept. An actor that goes on from older state, with no restore, had the same hole.

**The cause.** Only the actor's note named b's loss, and the note of c's replaced it.

**The fix.** If the note is of a loss from after the file, the file also waits for every earlier home that has had to rejoin since, with the actor there (`shard/home/earlier.go: check`). The binding lists those, so no loss of disks erases them.
What accepts an actor's state is unchanged. In the first case the file is now kept until b is released as well.

**Test.** `TestTheReleaseOfASecondLossFreesNoFileThatTheFirstNeeds` in `internal/shard`, with a mutant.

**Cost.** Such a home may have rejoined with no loss. The file then waits for its release too, or for a release with no name.

**Limits.** A home that is declared lost takes that list with it. [The fix of that](lost-home-frees-file.md) covers this case too, so this rule now matters only for actors that an older build has moved.

**Attacked.** Another tester followed the second loss, by old disks or by empty ones, with c's release, reads, writes, sleep, a second restore, and moves back to a and b, on separate processes.
The file was kept at every step until b's release, and no longer. Nothing was found.
