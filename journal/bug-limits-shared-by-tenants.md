# One tenant can use up a shard's limits

**Open.** One tenant can take all of a shard's room for sockets, destroys or quarantines, and one user's stream frames can disconnect a host.

**Cause.** Those limits are for a whole shard or connection, and not for each namespace or subject.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `shared_limits_test.go`, in `internal/shard` and in `internal/hostile`.
