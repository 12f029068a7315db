# A replicated call failed while its large state shared the window with others

**How it showed.** Seed 288230515738148890 of `TestSQL` failed once [a change of windows](lost-standby-fails-replicated-calls.md) had shifted its timing. With every fault over, a replicated call got `not_replicated` after 9 s. The seed has a smaller queue than any node.

**Cause.** A sender has four large states under way, and gave each a page in turn. One for which a caller waited got no more than those for which nobody did.

**Fix.** Its turn is four pages. The others still have theirs, so none starves.

**What lost.** Also giving it the next free place among the four. With that the same seed failed earlier, as [slowed writers](standby-never-catches-up.md) timed out, and with that alone it failed too. So the seed passes by little, and an awaited state still waits in order for a place.

**Test.** `TestALargeStateThatIsAwaitedIsSentFasterThanOthers` takes 3.0 s of simulated time, and took 6.6.
