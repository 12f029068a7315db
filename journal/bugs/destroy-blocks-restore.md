# A destroy kept a restore out

**How it showed.** In the audit's `unheld 2`, `restore from` gave up on one actor after 30 s, and two other restores took 21 s. Callers were trying to destroy that actor all the while.
Each destroy timed out in doubt, and so did calls that should have been refused at once. The release came over a minute late.

**Cause.** The actor was held for a restore, and its kind has a hook for a destroy. The destroy asked for a wake, which the hold refused, and went on asking for 7 s. A home makes one change to an actor at a time,
so it put off the restore. The next attempt at the destroy was already waiting, and took the place of the last. So the destroy waited for the restore, and the restore for the destroy, for as long as anyone kept trying.
An operator who then gave up and released the actor lost its state: with more such callers, the audit did just that after 90 s, and the actor started afresh beside a good backup.

**Fix.** Such a destroy is refused at once as `held_for_restore`, before anything is marked or stopped (`hookAwaitsRestore`, in `shard/home/change.go`). One that was under way when the hold came still waits its 7 s, and its next attempt is refused.
A held actor with no such hook can be destroyed, as before.

**Tests.** `TestADestroyOfAHeldActorDoesNotBlockItsRestore` and `TestAHeldActorWithNoHookCanBeDestroyed`, in `internal/shard`. The mutant is `home_lets_a_destroy_wait_for_a_restore`.
The audit's `unheld` now keeps trying to destroy held actors, and each of its restores must succeed the first time.
A review added tests of an orphan, of a hold that comes during a destroy, and of a held actor whose hosts have gone. It found no fault.

**Cost.** A destroy that comes just before a restore or a release is refused, as retryable, where it might have waited and succeeded.
