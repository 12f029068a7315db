# A destroy skips its hook though hosts are alive

Found by an outside check of clients' records under faults. One node of three lost its links to the hosts. 8 of 18 destroys then succeeded with no hook, while the same two hosts ran the other ten hooks. That cleanup never runs. It showed in 3 of 3 runs.

**Cause.** `shard/home/change.go: owesHook` goes by this leader's sessions alone, and a leader that hears no host keeps its shards.

**Fix.** Nodes now [tell each other which hosts they hear](dead-host-link-passes-for-well.md). While a node misses one of a namespace's hosts, its leaders treat that namespace as one whose hosts are kept out: a destroy that has no host for its hook waits.
Handing the shards over is not enough by itself, since only one node may do so, and only after 5 s.

**Cost.** While such a link is dead, an actor whose kind has a hook and no host at all may not be destroyed either. A node of an earlier release tells of no hosts.

**Test.** `TestALeaderWaitsForAHostThatOnlyOtherNodesHear`, in `internal/node`. On real nodes, with a host patched to shun one of three, hooks were skipped without the fix, and none of 30 with it.
