# Four gaps in the refusal of Saves

A second reader found these in the fix for [the dropped Save](dropped-save-hangs.md). Each has a test in `internal/shard/refused_save_test.go`, which failed before its fix.

**A refusal did not outlive its leader.** The host dropped the generation on `EVICT`, and the leader was replaced before it heard `Stopped`. The next leader sent calls to that generation, which failed for 4 s.
The host then forgot it and loaded it again, so one generation ran its hook for waking twice. The refusal is now in the placement, and the orders wait for that commit. So a deposed leader sends none.
The test is `TestARefusedGenerationEndsThoughItsLeaderIsReplaced`, and the mutant `home_forgets_a_refusal`.

**A destroy whose hook overwrites failed on a full disk.** `hook_room` covered only growth, while the home also refuses what is far over the allowed rate. Each refusal ended the generation, and the next ran the hook again:
14 times for one destroy, which then failed. The home now sets `limits_hooks` for the rate too, and both hosts then keep the writes of a destroy's hooks in memory.
The tests are `TestADestroyWhoseHookOverwritesWorksOnAFullDisk` and `full-disk.test.ts`, and the mutant is `host_saves_a_destroys_hook_too_fast`.
That mutant is now caught by `TestADestroyWakesItsActorThoughTheHookForWakingOverwrites`, which shares `destroyOverwriters` with the first test, because `pausesHook` also keeps the first test's hook from being saved.
This was checked independently. The first test requires all that it did, and still fails if both rules are taken out. So was the move of the mutant `shard_shows_state_without_its_lead`, which makes the same edit in another file and is still caught.

**A read's fence was refused.** A repeated read saves a fence, which counts as a receipt. Once hooks had used all of the tolerance, the home refused it. A Save that adds only receipts now has 4 MiB more, which no hook can take.
The test is `TestAFullDiskTakesAFenceAfterHooksHaveUsedItsTolerance`, and the mutant `home_keeps_no_room_for_fences`.

**A host could add receipts without end.** Any Save that freed one byte of state could add 16 KiB of receipts, past every quota and on a full disk. Such Saves now draw on those same 4 MiB.
Past the limit on receipts, changes of state count too, so a delete that frees more than it adds is always taken, and a host gains nothing by growing its state back.
The test is `TestDeletesCannotAddReceiptsWithoutEnd`, and the mutant `home_takes_any_number_of_deletes`.

**The cost.** A placement has one more field, and a refusal waits for one commit. A namespace can take 4 MiB more of a full disk in each shard.
A destroy's hook sends nothing to sockets while its namespace is both paused and limited. Past the limit on receipts, alarms and hooks may grow state by only 128 MiB in a shard.
After 136 MiB there, a delete whose receipt is larger than what it frees is refused, until some receipts have expired.
