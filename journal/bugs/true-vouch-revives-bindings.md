# A vouch whose promises were true brought bindings back

**How it showed.** In a cut, one node was off, one had a new disk, and the third had missed a destroy and a move. After `berth dc vouch` the destroyed actor answered, and the moved one ran twice.

**Cause.** The vouch said that no disk was an old copy, and was taken to say that the disks had every commit. A missing voter and an empty one are a quorum.

**Fix.** A takeover from disks that may lack commits needs the other datacenters, whatever an operator says. Its epoch is marked, and so are its successors, until a life begins. So a cut just after such a takeover cannot be vouched through either (`store/lives.go`).

**Tests.** `TestVouchRecordsALossOnlyIfCommitsMayBeMissing` and `TestNoVouchServesAnEpochThatMayLackCommits` in `internal/store`; `TestAnOperatorsWordDoesNotServeDisksThatMayLackCommits` in `internal/shard`; `TestATrueVouchBringsBackNoBinding` in `e2e`.

**Cost.** Such a shard waits for the heal.
