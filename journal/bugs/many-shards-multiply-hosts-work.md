# Hosts with many methods stalled a node that led many shards

**How it showed.** With 120 shards on one node, and under the race detector, 70 hosts of 1,300 methods each made another tenant's calls time out.

**Cause.** Each shard indexed and stored each host's methods, walked its kinds at each heartbeat, and walked the catalog for each `Renew`.

**Fix.** Hosts with the same methods share one *program* in each shard (`home/program.go`). It is stored once from cluster version 2 on. Until then each session keeps its methods, where 0.1.0 looks for them.
The list of kinds' versions is kept, and sent only to a peer that lacks it. A new program costs more of a namespace's budget if the node leads many shards.

**It came back.** When that list began to tell of old hosts, each one that came had every shard make and hash it anew. The test failed, with 6 of 10 calls, while a second cluster shared its three cores.
A profile put a third of the node's own code in those renewals. Now only a program's first or last old host counts.
**That was not enough.** Alone on three cores the test failed again: 1 of 10 calls, and the datacenter seemed cut off.
The test's hosts count as old, so each shard still makes, hashes and sends a list of about 250 KB. We suppose that this is the cause. The next thing to try is one bit for each kind of the catalog.

**What is left.** Each shard still works through each program once, and sends its lists to each peer. Under the race detector, before that last change, the node used 0.3 cores when idle and 1.7 to 1.9 in the 8 s after the hosts began to come.

**Tests.** `TestATenantsHostsCannotMakeADatacenterSeemDown`, which asks for 120 shards, and `internal/shard/program_test.go`. A form of the first in which all 70 hosts differ passed its one run.
