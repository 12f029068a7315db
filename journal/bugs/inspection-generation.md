# After a loss, an inspection showed a lower generation than callers had seen

**How it showed.** A caller saw generation 5, the disks went back, and an inspection showed 1 until the actor next woke. No call was affected.

**The cause.** The inspection showed the placement on the old disks. A wake goes on from the floor of the home's present range of generations, which is above all that can have been given out.

**The fix.** An inspection of an actor that has no host shows at least that floor.

**Tests.** `TestAnInspectionShowsNoGenerationThatALossHasUndone` in `internal/shard`, and `TestAnInspectionShowsNoLowerGenerationAfterALoss` in `e2e`. The mutant is `home_shows_a_generation_from_before_a_loss`.

**The cost.** After any rejoin, a sleeping actor is shown at a generation that never ran: the one before its next.

A second reader found that this fix changed no existing test but to remove its mark.
