# A read fails if its actor's hook for waking has no room

**This bug is open in part,** and no fix is possible for that part.

**How it shows.** A disk is full, or a namespace is past a quota, and hooks have used up the tolerance. A call to an actor that is asleep, and whose hook for waking changes more than there is room for, fails with `disk_full` or `quota_exceeded`. Even a read or a delete does.
Nothing is lost. Actors that are awake, inspections, backups, moves and destroys all work. The calls work again once there is room.

**The cause.** No handler runs before the hook has succeeded, and no result leaves before the writes that it could see are durable.

## What is fixed

Both hosts do all three.

- **An actor that was in use fell asleep, and could not wake again.** A host now remembers what the hook needed, and keeps the actor awake while that would be refused (`sdkcore/host/quota.go: couldNotWake`). It still sleeps for a drain, or if its host needs the memory.
- **A hook that put back what was there was charged for it.** While room is short, writes that change nothing are dropped, so such a hook needs no Save at all.
- **A hook that overwrote more than the rate allows was refused by the home.** That ended the generation, so each attempt woke another and ran the hook again, until the call failed as `unavailable`.
  The home now tells hosts of that limit. They refuse the hook themselves, at once, with `disk_full`. Holding its Save until the rate allows was considered, but a destroy or a move would then wait for minutes too.

## Why the rest cannot be

Take many sleeping actors whose hook saves a new random value at each wake, and a read that returns it. A right answer needs that value on disk, so each wake needs more room, and a full disk has only so much. There are three other ways to answer, and each is worse than the refusal.

- Save the writes anyway. That fills any disk, which stops the shard for every tenant. Overwrites do too, if they come faster than compactions free them.
- Skip the hook. The handler then sees state that the hook was meant to prepare or migrate.
- Keep its writes in memory, as for a destroy. A caller is then shown a value that the next generation does not have. Watching the keys that a handler reads is not enough, since the hook can pass the value on in memory.

Nor does it help to save a hook's writes together with a delete that frees more. A full disk frees that space only after a compaction, and needs the hook's at once.

The third was built, in four lines of `chargeGrowth`, and made the test below pass. We then gave twelve actors a hook that counts their wakes, read the count, and restarted their host twice on a full disk.
All twelve gave the same count in different generations, such as 1, 2, 2, 2. A caller had so been shown a write that was then lost, and the change was dropped.

## The tests

`TestReadsOfSleepersWorkThoughTheirHooksForWakingHaveNoRoom` in `internal/shard` is expected to fail.
`TestAReadWorksThoughItsHookForWakingHasNoRoom`, `TestAReadWorksThoughItsHookForWakingIsOverTheRate`, `TestAHookForWakingThatChangesNothingNeedsNoRoom`, `TestAHookForWakingThatIsOverTheRateIsRefusedOnce` and `full-disk.test.ts` show the fixes, which have mutants.
`TestAFullDiskAnswersActorsWhoseHooksForWakingGrow` needs its actor to sleep, and now brings that about as a host that is short of memory does.

## The cost

While room is short, such actors hold their memory for longer, and their hooks for sleep run later. `DiskLimit` has two more fields.

That change to the test was checked independently. It asserts all that it did before.
