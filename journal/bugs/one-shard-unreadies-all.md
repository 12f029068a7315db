# One stopped shard took a datacenter out of its load balancer

**How it showed.** With two of five nodes dead, six of ten shards served, and all three live nodes answered 503 on `/readyz`. A load balancer, or the shipped Kubernetes Service, would have dropped them all.

**Cause.** One probe served both for restarts, which must wait for every shard, and for routing.

**Fix.** `/servingz` is for routing (`node/node.go: Serving`), and the Kubernetes files, the documents and `berth bench --http` use it. `/readyz` is unchanged.
Apart from lag, below, the two differ only while some shards have stopped and others serve. `/servingz` then fails only if the node is stopping, is slow, or does not know the namespaces.

A probe that passed as soon as a node could pass a call on would be simpler. But Kubernetes has one probe for routing and for rollouts, and would then stop a second node before the first had caught up.
For the same reason a node that has just started takes a shard for stopped only once it has been without a leader for three seconds.

**Test.** `TestANodeThatServesSomeShardsStaysInTheService` in `e2e` takes its probe from the shipped file. Nothing has been run on Kubernetes itself.

**Cost.** One more route. While a shard has stopped, a disruption budget no longer holds back the eviction of a node, unless another pod is down. Existing load balancers must be pointed at the new probe.

The changes to that test were checked independently: they only add demands.

**Found in review.** [Counting lag against readiness](ready-before-catching-up.md) brought this back by another way. A shard commits on its leader and one follower, so each of three nodes can lag in a different shard while all shards serve. `/servingz` then went off on all three.
The store now says when lag is all that is amiss, and `/servingz` overlooks that on a node that has served since it started. `/readyz` does not.
`TestEveryNodeMayLagInADifferentShard` in `internal/store` shows the state, and has a mutant. `TestLagKeepsOnlyANodeThatHasJustStartedFromServing` in `internal/node` has the rule. No test of real processes shows it.
The cost is that Kubernetes may stop one node while another lags. Their shards then commit nothing until that one has caught up.

A later review of the code found two more forms of lag that still failed `/servingz`: being sent a snapshot, and having applied nothing since the shard changed its leader. Each can hold on all three nodes at once.
Both now count as lag (`store/replica.go: whyNotReady`), at the same cost. `TestEveryNodeMayBeSentASnapshotOfADifferentShard` failed before, and has a mutant for each.

A tester paused, restarted and emptied one of three real nodes under heavy writes, so that it installed 15 snapshots. None of 707 reads through it was stale, and after each start `/servingz` came on no sooner than `/readyz`.
No run reached the case where only `/readyz` is off: a node that had been paused was suspended or taken for slow, which turns off both. So only the store's test shows that case.
