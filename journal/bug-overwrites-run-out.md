# A shard lets only 1,000 intact actors be overwritten

**Open.** It is what [only-copy-erased](bug-only-copy-erased.md) left.

**How it shows.** An operator brings back writes from a copy that was set aside, with `berth restore --overwrite`. Once a shard has had 1,000 actors overwritten that it takes for intact, it refuses any other, however much later.
The command names those actors, and fails. Their state is still in the salvaged file.

**The cause.** An overwritten actor must not run on a restore that was interrupted, so the shard lists it among its losses (`home/overwrite.go`). That list is one record, which must stay small.

**What a fix needs.** The mark could be kept with each actor. That has not been tried.

**Until then,** overwrite the actors that matter most first, and keep the salvaged files.

**Test.** `TestAnyNumberOfActorsCanBeOverwritten` in `internal/shard` is expected to fail.
