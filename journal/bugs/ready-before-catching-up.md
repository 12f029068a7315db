# A node that had been full said that it was ready before it had caught up

**How it showed.** `TestOneDiskThatFillsDropsOutAndComesBackAfterDeletes` waits until the small node is ready, and kills another. In four runs of four, a sleeping actor then could not be read for 90 s, while one that was awake could.
The small node's log of one run:

| Time | Event |
|---|---|
| 54.4 s | The disk is nearly full. |
| 58.5 s | It has room again, and the node is ready. |
| 59.1 s | Full. |
| 64.9 s | Room, and ready. |
| 65.2 s | Full. |
| 68.5 s | Room, and ready. The test kills another node. |
| 68.7 s | Full, for good. |

**Cause.** A full node frees its log and its garbage, which may give it room for a moment. A follower counted as caught up once it had applied an entry of its leader's term, and a node that is full misses entries without any change of term.
So it was ready with hundreds of megabytes still to take. That broke the promise that any node may be stopped while all are ready.
With another node dead, those entries filled it again before it reached the deletes. It could not erase its old copy either, since that needs both other replicas. No shard could commit until the dead node came back.
An actor that is awake answers reads without a commit, but one that is asleep needs one to wake. That is why only one seemed to hang.

The code at fault is old. The test fails only if such a moment comes after its destroys, and before the node has erased its old copies. The failing runs were all without the race detector, which slows the writes.

**Fix.** A replica whose node has been full is not ready until it has applied all that its leader had at some later time (`internal/store/lag.go`).
It learns that from the answers that it gets twice a second anyway. Only an answer to a question asked since the disk was full counts. The leader need not pause, since the replica has 2 s to reach an answer.

**Tests.** `TestANodeThatWasFullIsNotReadyUntilItHasCaughtUp` and `TestAnAnswerFromBeforeItHadRoomDoesNotMakeANodeReady`, in `internal/store`, fail without the fix. The test of real processes is unchanged.
The story `parting` of `TestConformance` now waits for its second actor's shard too. That was checked independently, and is as strict.

**Found in review.** A full disk was only one way to fall behind within a term. A node whose flush had hung was ready the moment that the flush ended, and a follower whose entries came slowly was ready throughout.
Both answer, so neither is suspended, and nothing bounded what they lacked. With another node stopped, the shard would commit nothing until they had caught up.
Now any follower that takes more than 5 s to reach an answer of its leader's is not ready until it has caught up. A frozen node is suspended after as long, and is not ready until it votes again.
`TestAFollowerThatIsFarBehindIsNotReady`, which has a mutant, and `TestANodeWhoseFlushHungIsNotReadyUntilItHasCaughtUp` failed before.

The other tests of `lag_test.go` found nothing: a restart, a lone replica, steady writes, and nodes that are full in turn.
No vote, commit or move of a replica depends on readiness. A node that is not ready does not see a leaving node out, but any other may.

**Cost.** After a full disk, or 5 s of lag, `/readyz` stays off until the node has caught up, and for up to half a second more. A ready node may still lack about 5 s of writes, or twice that for a moment. No format has changed.
