# An actor that moved before it saved anything was held for a restore

**How it showed.** In the audit of promises, an actor was created, and moved into a datacenter in the last second before that was destroyed. It had never saved. After the declaration it answered `held_for_restore`, though nothing had been lost.

**Cause.** An actor that has moved and has no copy may have had state in an earlier home, so it must not start empty. Its old home kept no copy, because a state with no entries has no revision: it would beat the real state of an actor that had lost its own.

**Fix.** An actor's first home keeps an empty copy, if its disks show the move and the actor has never lost state. That copy has the lowest revision there is, so it beats nothing. An actor that has arrived anywhere has a number, and needed no such rule.

The audit then found the same in an upgraded cluster, since the last release numbered no arrival. Seeding now sends an empty copy of an actor that has moved, has nothing, and has never lost state.

**Tests.** `TestAnActorWithNoCopyStartsEmptyOnlyIfItsHomeHadSeededItsStandby` and `TestAnActorThatAnOlderReleaseMovedBeforeItSavedAnythingStartsEmpty` in `internal/shard`.
