# A reader of an orphan's output waited until somebody called the actor

**How it showed.** In the audit of promises (`tasks 3 ts`, seed 1083617643), an actor was created with a task 0.4 s before its home was destroyed.
Two readers got neither an event nor a final error for 150 s, through the declaration and the replacement.

**Cause.** An orphan is adopted by a call, a restore, a release, or the sweep of a datacenter that has its copy. This one probably had no copy, and had only readers, whose lookups adopt nothing.
They asked the lost home, and then its replacement, which said that the next call would give the actor a home. Each read ended in a retryable `unavailable` after 9 s, and the clients asked again.

**Fix.** A leader that gets a `Tail` for an orphan has it adopted, by a query that is pinned to the actor's ID. That cannot create an actor, and wakes none, so a restore still reaches it.
A reader that has been shown nothing for 2 s sends its own datacenter's leader a `Tail` with no task, which does only that, and looks the actor up again locally. Neither leaves the datacenter during a mere cut.
The new home recovers a copy if there is one. Otherwise it answers `not_found`, or `held_for_restore` while the task may come back, which the reader is now told at once.

**Options that lost.** Making `state_lost` final would fail the readers of an actor whose copy the sweep has yet to reach, and nobody says it until there is a replacement.
A get-or-create adopts, but would create an actor after a destroy. A pinned call would wake the actor, and what that saves shuts out a restore.

**Cost.** As with a call, the reader's datacenter becomes the home, so a later restore goes there.

**Why the simulator missed it.** Its readers are its own, and not `node/admin`'s. They ask the latest home, and nothing bounds their wait for an actor that nobody calls.

**Test.** `TestAReaderOfAnOrphansOutputIsAnswered` in `test/e2e`. Without the fix it gets only `unavailable`.
