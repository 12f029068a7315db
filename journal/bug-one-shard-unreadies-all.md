# One stopped shard takes a datacenter out of its load balancer

**Open.** One stopped shard turns `/readyz` off on every node of its datacenter, so a load balancer or the shipped Kubernetes Service drops them all.

**Cause.** One probe serves both for restarts, which must wait for every shard, and for routing.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestANodeThatServesSomeShardsStaysInTheService` in `e2e`.
