# After two losses in a row, a restore took older state for newer than the backup

A tester of the operator's tools found it.

**How it showed.** A shard's disks went back to before a write that a backup had. Before the restore, the shard had a second loss, while the actor slept. The restore said that the actor had newer state than the backup, left it, and succeeded.

**The cause.** The losses that an actor had yet to be marked for were merged, and its state was dated by the latest of them.

**The fix.** An actor that is not marked for a loss of its home has not run since, so the first such loss dates its state (`shard/home/loss.go: unmarkedLoss`). Restores, backups and salvage all use that date.
It also holds if the actor has yet to be marked for a late loss of an earlier home, for which it was dated by the present time.

**Test.** `TestASecondLossMakesNoSleepersStateNewer` in `internal/shard`.

**Cost.** None.

**It came back after 16 losses,** as the author of the fix had noted. A shard listed 16, and then merged the oldest two, so an actor that had slept through more was dated by the later of those.
The earlier date would be wrong too: an older backup could then replace what an actor wrote between the two. So a shard now lists every loss (`shard/home/loss.go: recordLoss`), at about 50 bytes each on its disk and in its report for the status.
Those that an older build has merged stay so. `TestNoNumberOfLossesMakesASleepersStateNewer` shows it, with a mutant. The merging freed no file: `TestNoNumberOfLaterLossesFreesAFileThatTheFirstNeeds` passes with it too.
`TestAShardRemembersItsLosses` required that at most 16 of its 21 losses be listed, which was the cause. It now requires all 21, and is otherwise the same.

**Attacked.** A tester of backups had actors sleep, read, write and move between two losses, on separate processes, and restored files from before, between and after them. Each actor ended with its newest state.
A sleeper still counts as `newer:` if the first loss was [not witnessed](unwitnessed-rollback.md), or was found only after a false vouch. Both need [`--overwrite`](../../docs/operations.md#writes-that-were-set-aside).

**Attacked again.** Another tester put a datacenter's disk back 70 times in a row, on separate processes. The status still had the first loss's date, a sleeper was restored from its file, and that was kept until the release and no longer.
Nothing bounds the list now. By calculation, a node's report would outgrow a frame only after more than 1,000 losses in each of 256 shards that it leads.
