# The status told of a suspension too soon, and a test counted on a quick restart

**How it showed.** `TestASecondNodeRestartsWhileOneIsDead` failed once in CI. One node was dead and the datacenter was cut off, and after a clean restart of a second it never served again.
The run kept no logs. Two causes give that very failure, and both were reproduced on real processes.

**The likelier cause was the test's.** P7 promises service in the cut only if the node is back within the other voter's lease. The test took that for granted.
A clean stop syncs about 14 times, and the next start some more. The old test failed with 150 ms added to each sync, and once with nothing added, when a busy disk made the stop take 3.1 s.
The shards then [rightly wait](rejecting-firewall.md) for the heal. Of 26 restarts of random lengths, all 22 that took up to 2.7 s served in the cut, and the four that took over 2.8 s waited.

The lease is 3 s, and is renewed twice a second. So only a restart of 2.5 s is sure to be in time, in the store's simulator too. The guarantees say 3 s, so that was [another bug](restart-misses-lease.md).

**The other cause was Berth's.** A voter is suspended in two steps, normally 100 ms apart: it becomes the learner, and is then dropped. Until the second, a voter that restarts must hear from it.
But `berth status` said that the shard "runs on two voters" after the first, and the documents say that either may then restart. With the steps put 4.5 s apart, the old test failed after a restart of 1.3 s.

**Fix.** The status says that of a silent node only once it is no longer the learner (`node/status/members.go: onTwoVoters`). That also mends the five other tests that wait for those words.
The store is unchanged.

**Tests.** `TestProblems` in `internal/node/status`, and the mutant `status_tells_of_two_voters_too_soon`.

**The test that was replaced.** It now times each restart. One that was surely within the lease must serve in the cut, as before.
If a slower one leaves the shards waiting, they must serve after a heal, with no operator and nothing lost, and the restart is made again in a new cut.
The test passes only once a clean restart and a crash have each been served in a cut. If ten in a row are too slow, it fails.
`TestSecondRestartWithOneNodeDead` and `TestSlowSecondRestartWithOneNodeDead`, in `internal/store`, check both outcomes on a simulated clock.

An independent check found that it fails if nobody vouches for one of two voters, and if a clean stop always outlasts the lease. It passed when only the first restart was slowed.
Eighteen other tests that restart nodes or copy disks passed with 150 ms added to each sync, one run each.

A wait in `e2e` that gives up now logs each datacenter's problems, and a request logs its last answer.

**Cost.** None.
