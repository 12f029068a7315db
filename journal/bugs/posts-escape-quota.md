# Posts stayed on disk outside every quota

**How it showed.** A namespace with a quota of 1 MiB kept 700 MiB, and its usage showed 0.

**Cause.** Posts count against no quota, because they are trimmed within 40 s. But a trim went only as far as the outbox's last number, which the host chooses, and could take back.
Posts also stayed if their numbers were about to wrap around, if the leader changed while their actor had no connection, and if their actor moved with an epoch of 0.

**Fix.** No post is stored beyond the last number: a Save that goes back erases those. Numbers stay under 2⁶³.
An outbox is in the table of audiences for as long as it may have posts, so every later leader trims it, and so does the actor's next home.

**Tests.** `TestNoPostIsKeptForEver` in `test/hostile`. On a cluster, in the soak, `TestAHostCannotKeepMoreThanItsQuotaOnDisk`.

**Cost.** One more read when an outbox is first saved in a term, and one more small write after its last socket has closed.

**Found by an attack on the fix.**

- For their 40 s, posts were still bounded only for each actor. A leader now counts them by namespace, and stores none beyond the shard's part of `state_bytes`, or 24 MiB if that is more.
  Those still reach the followers that have caught up, and any other finds them gone. The test is `TestANamespacesPostsStayNearItsQuota`.
- The fix let a host have a range erased with every Save, by going back each time, and a node's shards share one store. Only the first Save in a term can be an honest repeat,
  so any later one that goes back is refused: `TestAHostCannotHaveARangeErasedWithEverySave`.

Posts that a leader inherited, that came with a move, or that were among a destroyed actor's remains were [counted later](posts-go-uncounted.md).
