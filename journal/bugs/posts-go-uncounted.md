# Posts that a leader inherited were not counted

It is what [posts-escape-quota](posts-escape-quota.md) left.

**How it showed.** A namespace had stored all the posts that a shard allows it. The leader changed, and it stored as many again: 48 MiB, where the limit is 24.
Posts that came with a move, or were among a destroyed actor's remains, were not counted either.

**Cause.** A leader counted, in memory, only the posts that it had stored itself.

**Fix.** The table of audiences has the size of each outbox, and is rewritten when that is wrong by more than an eighth. A new leader starts from those sizes.
The next home of a moving actor counts its posts, or drops them if the namespace has no room there. A destroy erases them at once, since nobody reads them again.

Posts keep a limit of their own, which fails no call, and so are no part of the `state_bytes` that a namespace's usage shows.

**Tests.** `uncounted_posts_test.go` in `internal/shard`.

**Cost.** A new field in two stored records. A few more small writes in each 20 s for an actor that posts, in batches that are made anyway. One more erasure of a range for a destroyed actor that has posts.
After an election a namespace can pass its limit by up to a seventh.
