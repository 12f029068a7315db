# A home dropped an honest host's Save for ever

**How it showed.** On a full disk, 145 of 168 actors could not be read, and some could not be destroyed. Their hooks for sleep had saved checkpoints. The same happened 128 MiB past a quota, and to writes that were under way as a disk filled.

**The cause.** Hosts exempt hooks from refusals, and accept some writes before they hear of one. The home counted all that against a tolerance, and then ignored each Save that grew an actor.
The host repeated it for ever, and released nothing. Large ones also blocked its line of bulky questions, so other actors could not load.

**The fix.** A Save that the home will not take ends its generation (`refuseSaves`). Nobody has been told of its writes, so the actor goes on from what is saved, and its calls are repeated and then refused in the usual way.

That alone would end one generation after another for an actor whose hook for waking grows it. So `Quota` now says how much room is left for hooks, and both hosts refuse a hook that needs more.
The hooks for a destroy run all the same, with their writes kept in memory. Once the tolerance is used up, 4 MiB more are kept for Saves of up to 16 KiB, so that large hooks do not take the room for small ones. Deletes have room of their own: see [what a second reading found](refused-save-gaps.md).

**What remains.** If a hook for waking needs more room than is left, calls to its sleeping actor fail with `disk_full` or `quota_exceeded`, even reads.
The read could run only without the hook, or by showing writes that will never be saved, and either is a wrong answer. An inspection, a backup, a move and a destroy still work. That is open as [`wake-hook-needs-room`](wake-hook-needs-room.md).

**Tests.** Those of `internal/shard/dropped_save_test.go`, `full-disk.test.ts`, and `TestFullDisksLeaveEveryActorReadable` in the soak of `e2e`. The mutants are `home_leaves_a_refused_save_unanswered` and `host_ignores_the_room_for_hooks`.

**The cost.** A namespace can take 4 MiB more of a full disk in each shard. A Save that is far over the allowed rate used to wait, and now costs its generation, and any stream that the actor has open. `Quota` has two more fields.

The changed tests were checked independently. `TestAHostThatIgnoresAFullDiskCannotFillIt` is as strict. `TestAHostThatUnderstatesSizesCannotFillTheDisk` had become weaker: it woke its actor only every 50 Saves, so those after a refusal tested nothing. It now wakes it after each refusal.

The soak form of `TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom` failed after this fix, and fails in the same way before it. The disks fill and refuse growth at about 1,061 MiB of state, while the test waits for 1,088. The test was wrong: it [left out part of the reserve](../soak.md#a-test-that-demanded-more-state-than-fits).
