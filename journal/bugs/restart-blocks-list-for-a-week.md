# A clean restart blocked a list of datacenters for a week

Found by an outside test of growth.

**How it showed.** A home was restarted, and its sleeping actors were then moved out by a new list. The command failed, since each had left a copy that was set aside for 7 days.

**The cause.** A holder took any jump in the generation for a possible loss, and each rejoin adds a billion.

**The fix.** Such a move names the revision that it took, in `Binding.descent`. A holder whose copy is that one, or leads to it, counts on from the generation of the move.

**What lost.** Going by generations alone would erase Saves 2 to 5 when a home that has gone back moves Save 1.

**Cost.** About 20 bytes in the binding of an actor that has moved after a restart.

**Test.** `TestAMoveAfterACleanRestartSetsNothingAside`, and for the other direction `TestAMoveFromOldDisksSetsTheNewerCopyAside`.
