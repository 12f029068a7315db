# Salvage dated an actor too late if its home had missed the decision on its move

A tester of the operator's tools found it, by reading the code.

**How it showed.** A home proposed a move, and then heard nothing more. The others finished the move, and the actor wrote in its next home. Salvaged from the old home's disk, its state was said to be complete up to a time after that write.
A restore would have told the actor that time, and preferred that state to a backup which had the write.

**The cause.** Salvage dated every actor by the disk's last stamp, and a home that is cut off goes on stamping its disks.

**The fix.** If the disk has a proposed move, the actor is dated no later than that proposal (`shard/home/salvage.go: date`). It had been stopped by then.

**Test.** `TestSalvageDatesAnActorByAMoveWhoseDecisionItsHomeMissed` in `internal/shard`.

**Cost.** One more read for each actor that is salvaged.

**Limits.** It left out [a copy that was arriving](salvage-omits-arrival.md), which has been fixed since.

**Attacked.** A tester of backups salvaged a datacenter that was silenced and then killed amid constant moves, on separate processes, and restored that with a round of backups. No acknowledged write was missing.
That run did not have the next home write while the old one still ran, which only the test above does.
