# Hosts with many methods stalled a node that led many shards

**How it showed.** With 120 shards on one node, and under the race detector, 70 hosts of 1,300 methods each made another tenant's calls time out.

**Cause.** Each shard indexed and stored each host's methods, walked its kinds at each heartbeat, and walked the catalog for each `Renew`.

**Fix.** Hosts with the same methods share one *program* in each shard (`home/program.go`). It is stored once from cluster version 2 on. Until then each session keeps its methods, where 0.1.0 looks for them.
The list of kinds' versions is kept, and sent only to a peer that lacks it. A new program costs more of a namespace's budget if the node leads many shards.

**It came back.** When that list began to tell of old hosts, each one that came had every shard make and hash it anew. The test failed, with 6 of 10 calls, while a second cluster shared its three cores.
A profile put a third of the node's own code in those renewals. Now only a program's first or last old host counts.
**That was not enough.** Alone on three cores the test failed again: 1 of 10 calls, and the datacenter seemed cut off.

**A wrong guess.** The test's hosts count as old, so each shard made, hashed and sent a list of about 250 KB. Now one entry stands for a namespace in which old hosts run more than 32 kinds. The test still failed.

**The larger cause.** A profile then showed the node still encoding, copying and signing `Renew`s, and about 45% of its CPU time was the kernel's. Each shard repeated its catalog with every `Renew` until the peer confirmed it.
That is 120 × 250 KB, twice a second, to each peer, so a link that had fallen behind could not catch up. Now a catalog of over 16 KiB goes again only when it has changed, or when the peer has answered that `Renew` or a later one and still lacks it. A lost copy is replaced about a second later than before.

These ran under the race detector, on three cores of a machine whose load average was 140 to 230.

| Code | Shards | Passed | Calls that failed, of 10 |
|---|---|---|---|
| `dbc45f62`, as a control | 4 | 1 of 1 | 0 |
| One entry for a namespace | 120 | 0 of 2 | 2, 1 |
| And one catalog in transit, in a trial with a profile | 120 | 1 of 1 | 0 |
| The same at `c34336ee`, in four runs decided beforehand | 120 | 3 of 4 | 0, 0, 0, 0 |

The second change was not run without the first. In the run that failed, `berth status` found a round trip of 1,774 ms to one peer, and the other cut. So the default is four shards for each node.

**Still open.** Each shard sends its first copy at once, 30 MB in all to each peer, on the connection that carries votes and calls. A long list of versions is still repeated until it is confirmed. And each shard answers each host's heartbeat, which is now the largest part of the profile.
The lists should go once for each node. To spread the shards' copies over time was not tried, since a peer refuses a method for good until it has heard of it.

**Tests.** `TestOneHostsListsFromManyShardsDoNotFillALink` counts those bytes, and is expected to fail. `TestATenantsHostsCannotMakeADatacenterOfManyShardsSeemDown` is the test of the table, and runs in the soak. It is not marked, since it mostly passes.
The fixes' tests are in `internal/shard/program_test.go`.
