# Clean restarts erased a copy that had been set aside

Found by an outside test of copies.

**How it showed.** A standby had set aside four writes that its actor lacked. After eight restarts, each followed by moves, no salvage found them.

**The cause.** Each such move [set a needless copy aside](restart-blocks-list-for-a-week.md), and a record kept only the last eight.

**The fix.** Those moves set nothing aside, and no copy goes before its 7 days are over.

**What lost.** Dropping the newest instead loses writes just as well.

**Cost.** An actor's copies are bounded by its home's rejoins in a week, and no longer by eight.

**Test.** `TestNoCopyThatIsSetAsideMakesWayForLaterOnes`.
