# A read fails if its actor's hook for waking has no room

**This bug is open.**

**How it shows.** A disk is full, or a namespace is past a quota, and hooks have used up the tolerance. A call to a sleeping actor whose hook for waking grows it then fails with `disk_full` or `quota_exceeded`, even a read or a delete.
If the hook only overwrites, by more than 16 KiB, the call fails as `unavailable` while the namespace is a whole tolerance ahead of its rate, and the hook runs again at each attempt.
Nothing is lost. Actors that are awake, inspections, backups, moves and destroys all work. The calls work again once there is room.

**The cause.** No handler runs before the hook has succeeded, and no result leaves before the writes that it could see are durable.

**Why it is not fixed.** There are three ways to answer, and each is worse than the refusal.

- Save the writes anyway. A hook that adds something at every wake then fills any disk, which stops the shard for every tenant.
- Skip the hook. The handler then sees state that the hook was meant to prepare or migrate.
- Keep its writes in memory, as for a destroy. A caller is then shown a value, such as a token that the hook drew, which the next generation does not have. Watching the keys that a handler reads is not enough, since the hook can pass the value on in memory.

**No fix is possible for every hook.** Take one that saves a new random value at each wake, and a read that returns it. A right answer needs that value on disk, so each wake needs more room, and a full disk has only so much.
A host cannot tell that hook from a harmless one. Two narrower ways were considered, and left out:

- Keep such actors awake while room is short. Both tests below would then pass, since each wakes one actor again and again. But an actor that is already asleep would fail as before, and hosts would run short of memory too.
- Save a hook's writes together with a delete that frees more. A full disk frees that space only after a compaction, and needs the hook's at once.

**The tests.** `TestAReadWorksThoughItsHookForWakingHasNoRoom` and `TestAReadWorksThoughItsHookForWakingIsOverTheRate` in `internal/shard` are expected to fail.
