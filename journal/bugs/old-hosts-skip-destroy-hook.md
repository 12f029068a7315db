# A destroy skipped its hook when every host was too old

**How it showed.** Mixed seed 72077389542317634 failed with "destroyed, and its hook never started". An actor's home was lost, and a restore gave it back its state and version 2, in a datacenter whose hosts were all of version 1.
Calls got `no_host`, as they should. A destroy succeeded, with no hook. The same happens with no loss, if a deploy's first new host dies.

**Cause.** `owesHook` took "no host of the actor's version" for "no host". The guarantees allowed that, but H2 allows a skip only if no host is alive, and the checker followed H2.
A hook that releases something outside Berth was dropped without a word, in a state that the next new host ends. So Berth was changed, and the checker was not.

**Fix.** If a kind has hosts and all are too old, a destroy owes the hook if the datacenter's catalog lists it. It is refused as `no_host`, with the same advice as a call, before anything is marked or stopped (`shard/home/change.go: needHostForHook`).

**Tests.** `TestADestroyWaitsForAHostOfItsActorsVersion` in `internal/shard`, and the seed. The mutant is `home_skips_a_hook_that_needs_a_newer_host`.

**Cost.** Such an actor cannot be destroyed until a host of its version or higher runs, just as it cannot be called. That holds even if only some earlier version had the hook, since the catalog does not say which.
Each destroy of a sleeping actor reads its placement once more. If no host in the home has ever had the hook, the home cannot know of one, and the destroy goes on.
