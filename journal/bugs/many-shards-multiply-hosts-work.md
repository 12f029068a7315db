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

**The last cause.** Each shard still sent its first copy at once, 26 MB in all to each peer, on the connection that carries votes and calls. A long list of versions was still repeated until it was confirmed.

Now a `Renew` offers only the checksum of a list over 16 KiB (`directory/lists.go`). A node's leaders share a cache of those (`lead/peerlists.go`). One asks for a list that it lacks, and one more each second if it does not come.
For 120 shards and 1,000 kinds, a peer is sent 238 KiB in the first second, against 26,400 KiB if every shard asks. It also keeps one copy in memory, and not 120. Until `berth upgrade finish` each shard sends its own, since 0.1.0 would never ask.

| Option | Verdict |
|---|---|
| **The receiver asks** | It costs a round trip. Meanwhile a method that is not known is refused as retryable, and not for good. If shards' lists differ, eight are fetched at a time. |
| The sender sends once for each node | It does not know which node leads the peer's shard by the time that the list arrives. Not built. |
| A connection leaves out what it has just carried | It cannot do so for a sealed frame, or for lists that differ. Not built. |

A second reader found that the same eight shards took every turn while their lists kept changing: after 20 s, 16 of 24 had no catalog at all. The next turn is now kept for the shard that has gone longest without one.

**What is left** is a cost. Each shard stores a program, and answers each host's heartbeat. The default stays at four shards for each node, since 120 [have not been shown to meet their target for CPU](../large-meshes.md#120-shards-by-default).

**Tests.** `TestOneHostsListsFromManyShardsDoNotFillALink` counts the bytes. It used to run one shard and multiply by 120, which no sharing could pass. It now runs 120, allows 1 MiB in place of a whole frame, and checks that each has both lists.
It is in `internal/shard/lists_test.go`, and the earlier fixes' tests are in `program_test.go`. `TestATenantsHostsCannotMakeADatacenterOfManyShardsSeemDown` is the test of the table, and runs in the soak.
It now passed four of four runs decided beforehand, under the race detector on three cores, though of a machine far less busy than the table's.
The simulator's lists are short. With `longListBytes` set to 0, 500 mixed seeds passed.

**Expected to fail,** for what is left: `TestOneHostsListsDoNotFillALinkBeforeAnUpgradeIsFinished`: 25 MiB in a second, at cluster version 1.
