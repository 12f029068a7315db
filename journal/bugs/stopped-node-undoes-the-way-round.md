# A node with a dead link to a host took its shards back when a neighbour stopped

**How it showed.** Found by an outside test of [the way round a dead link](dead-host-link-passes-for-well.md). A node that could not hear a host had handed over its shards.
When another of the three nodes stopped, it led shards again, and their actors could not wake on that host.

**Cause.** A node asked to be spared only for a host that half of all its datacenter's nodes heard. A stopped node counted as one that did not.

**Fix.** Only the nodes that are heard count (`cluster/health/hostlinks.go: Next`). And once a host counts as missed, it does so for as long as any neighbour hears it: one that has just restarted hears no host yet.

**Test.** `TestANodeThatMissesAHostSaysSoThroughANeighboursRestart`.

**Cost.** None in speed or format.
