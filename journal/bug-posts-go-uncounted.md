# Posts that a leader inherits are not counted

**Open.** It is what [posts-escape-quota](bug-posts-escape-quota.md) left.

**How it shows.** A namespace has stored all the posts that a shard allows it. The leader changes, and it stores as many again: 48 MiB in the test, where the limit is 24. They are trimmed within 40 s.
Posts that came with a move, or are among a destroyed actor's remains, are not counted either, and none show in a namespace's usage. The test covers only the change of leader.

**The cause.** A leader counts, in memory, the posts that it has stored itself.

**What a fix needs.** The table of audiences could have each outbox's size. That has not been tried.

**Test.** `TestPostsThatALeaderInheritsCountAgainstTheirNamespace` in `internal/shard` is expected to fail.
