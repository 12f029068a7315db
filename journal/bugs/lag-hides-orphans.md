# The status showed no lag while a lost datacenter's state had one copy

The audit found both of these before the code was released.

**How it showed.** 200 ms after `declare-lost` returned, every survivor had a lag of under 1 s. The guarantees say that a further loss is then safe. The audit destroyed the standby, and 427 actors lost acknowledged writes, `replicated` ones among them.

**Cause.** Orphans counted as lag only from when the sweep had found one, and the count began at zero. A leader's figures are also up to 250 ms old, so some were from before the declaration. Earlier runs had passed because they looked a second later.

**Fix.** A shard is behind from a declaration that it has yet to take up until its orphans are adopted and recovered, and its sender's watermark has passed that moment (`shard/recovery/lag.go`). The count begins at 3 s, since the home has been silent for about that long.
Each figure says which losses it knows of, and the status counts one that lacks a loss as behind.

**The second bug: blank orphans were held once a replacement had come.** [A release ends the holder's earlier watermarks](watermark-outlives-its-copies.md), and that was recorded for the seat. So a release by the replacement, about an actor of its own, also ended the lost datacenter's watermark.
Orphans that had saved nothing could then not be shown to be empty, and waited for an operator. It is now recorded for each datacenter that has had the seat.

**Attacked.** Two holes were left. A leader that was elected while an adopted orphan waited for its receipts showed no lag until its sweep had read as far as that binding, which took 2 s with 3,000 of them.
Its first pass now counts as lag if the last leader left the sweep unfinished (`TestLagShowsAfterAnElectionWhileAnAdoptedOrphanHasOneCopy`). And the status left out a shard that had no leader or no figure. While a datacenter is lost, it now counts that as behind.
The lag does end for an orphan that is held because its copy was lost too.

**The third: a replacement held them after a second loss.** With the standby lost too, only a watermark that has been passed on shows that an orphan is blank, and only its adopter's counts. Those were repeated ever more seldom, up to a minute apart, so a replacement had none when it adopted.
They are now passed on at once to a datacenter that comes into reach (`TestADatacenterThatWasAwayCanStartAnOrphanThatSavedNothing`). One that adopts within that instant still holds the actor, which a release ends.

**Tests.** `TestLagShowsFromADeclarationUntilTheOrphansAreCopiedAgain` and `TestAReplacementsReleaseLeavesTheLostHomesWatermark`, each with a mutant.

**Still open.** `TestAnOrphanThatSavedNothingStartsEmptyThoughItsAdopterHasYetToHearSo` shows that last hold, and is expected to fail. The others cannot lend their watermark to the search: it counts only for a claim that was made after it had come, and they cannot tell whether this one was.

**Tried: the adopter asks first.** Before a claim on an orphan with neither a copy nor a watermark here, it asked every datacenter in reach for the watermarks that had been passed on, by a flag in `FindCopy`. The claim waited for all the answers, or for a second, and they served for a second more.
The expected failure passed. But `TestTheSweepsLargeStatesLeaveCallersSomeHeadroom` failed, with no caller's actor adopted in its time, and passes again without the question. The claims waited in a queue with no bound, ahead of the limit that paces adoptions.
It also delays every such adoption for the sake of a rare hold, and still holds the actor if an answer is late. So it was taken out. Next, try asking once for each declaration, as a part of taking it up, so that no claim needs a queue.

**Also open: [two rollbacks in turn](hold-comes-too-late.md) hold an actor that never saved,** though its standby has lost nothing. The home's watermark stands still while it recovers a busy actor, and another datacenter loses data meanwhile.
[That ends a watermark](unseeded-standby-starts-actors-empty.md), since the only copy may have gone with it. It does so even for an actor that was made afterwards. `TestAnActorThatSavedNothingStartsEmptyThoughTwoDatacentersGoBackInTurn` is expected to fail.

**Tried: a binding notes the losses that were reported before it was made,** and its recovery leaves those out. A datacenter reports a loss at the end of its rejoin, and the claim that makes the actor's ID came later, so no copy of that actor was among the data.
That passed the test, the shard's others and the mixed seeds. It was left out because it starts an actor empty where Berth now waits, changes a format, and had no outside test or second reader. It is the fix to try next.
