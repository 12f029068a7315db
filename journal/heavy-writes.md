# What a large write costs
<!-- topic: Speed -->

The figures from the replay and the profiles are from a 32-core virtual machine that was busy with other work, and are single runs. Read them as shares, not as speeds.

## The problem

`agents.json` cost over 1,000 µs an operation, and its folders held seven times the live state. A Save in that workload gives the store 5.2 KB.
Only 2.1 KB is the actor's state. The other 3.1 KB is the reply, kept in a receipt in case the caller retries.

A profile of one datacenter at a quarter of the full rate had no single hot spot. As shares of the nodes' CPU: Pebble's flushes and compactions 18%, its reads 12%,
sockets 11%, allocation 10%, copying 9%, the log 7%.

## Receipts

| Option | Verdict |
|---|---|
| Do not replicate the reply | Rejected. A retry after a host's crash would learn that its call ran, and never what it returned. |
| Keep replies only in the Raft log, with pointers in memory | Rejected on paper. Snapshots, moves and restarts would each need a second path, and the log would have to be kept for 15 s. |
| The caller acknowledges to the host, which saves again | Rejected on paper. It doubles the Saves, and both host SDKs would have to change. |
| Delete the whole receipt when acknowledged, as RIFL does | Rejected. A delayed duplicate would run again, unless every hop could prove that it had made only one attempt. |
| **The caller acknowledges to the home, which saves the receipt again without its reply** | Built. |

**This has since been removed,** together with the replies that carried the tickets: [why](bugs/unwitnessed-rollback.md).

The home sends a reply of 512 bytes or more with a random *ticket*. The Go client returns its tickets every 50 ms, and a gateway returns those of calls whose key it chose itself.
No gateway keeps any state for this: a ticket names its home. Hosts did not change. Whether a call runs once does not depend on the acknowledgement, since the key stays.

The one trap is a late acknowledgement. It must not overwrite a slot that the host has reused, or that belongs to a later generation. Each has a test and a mutant.
A shard keeps at most 4 MiB of slots that wait for tickets, which also bounds what one acknowledgement can write.

A reply under a key that the caller chose is still kept for 10 minutes, since that caller may ask again. So is any reply in a datacenter of one node, where replies do not travel with their Saves.

In the same one-datacenter run a node's folder went from 1,520 MB to 885 MB. **I expected the CPU to fall by a fifth, and it did not move:** Pebble's cost is for each key, not for each byte, and a receipt is still one key.

## Pebble

    go test ./internal/store/state -run - -bench Peak -benchtime 1x -workload agents -scale 0.25 -minutes 5 -buffers 128

The replay has about 770 MB of live data. Its first four rows ran for 4 minutes, and the others for 5.

| Buffers, MiB | Other changes | Background µs a Save | Bytes written for each given | Files, MiB | µs to scan an actor |
|---|---|---|---|---|---|
| 64 | none | 43.5 | 0.46 | 1,930 | 226 |
| 128 | level 0 is compacted at 4 flushes, not 8 | 36.0 | 0.41 | 1,971 | 176 |
| 256 | the same | 30.0 | 0.37 | 1,771 | 159 |
| 256 | 8 flushes, 16 KiB blocks, no compactions for tombstones | 22.2 | 0.34 | 1,782 | 175 |
| 128 | 4 flushes, 16 KiB blocks | 32.6 | 0.43 | 1,597 | 189 |
| 128 | that, and blobs are rewritten at 25% garbage, not 50% | 34.5 | 0.48 | **1,128** | 195 |
| 128 | that, and a base level of 1 GiB, with 8 KiB blocks | 45.7 | 0.58 | 1,009 | 144 |
| 128 | 25% row, but with no blobs at all | 44.7 | 1.09 | 866 | 160 |

We kept 4 flushes, 25% garbage and, between the two sizes, 8 KiB blocks. Rewriting blobs sooner is cheap, because the oldest are nearly all garbage.

Larger buffers are the best saving, but the log must be twice their size, which would ruin the space amplification of a small cluster. So they grow with the data:
an eighth of it, from 32 MiB up to what the memory budget allows.

## The log

A node's `write_bytes` was five times what it wrote, which looked like a reason for direct I/O. It is only the kernel counting whole large pages.
With writes of 4, 32 and 128 KiB, a buffered write and `fdatasync` took 530 to 680 µs at p50, and direct I/O with `O_DSYNC` 490 to 750. The log stays buffered.

## Huge pages

[Batching](batching.md) had found no gain from them, in noisy runs. This time one node and one host in each datacenter had them, beside others that did not, in the same run.
They used 12 to 15% less user time, in all five datacenters. Under a hypervisor each TLB miss walks two page tables, and the profile is mostly cache misses.
So a process that manages its own memory asked for huge pages while it used less than half of its budget. That was later [taken out](bugs/huge-pages-stall-nodes.md), since it could stall a node.

## The result on one machine

    bin/berth bench workloads/agents.json --scale 0.25 --node-memory 4GiB

Both runs are of `35c5ee0e`, at 28,170 operations a second, on a 32-core virtual machine that ran nothing else. **Its host was busy:** steal is how long its cores waited for physical ones.

| | Target | The whole workload | Cut to 75 timed seconds |
|---|---|---|---|
| Failures and violations | none | none | none |
| p99 over the floor, ms | 25 | **778** | **70** |
| CPU an operation, µs | 300 | **530** | **671** |
| Space amplification | 3 | 2.37 | 2.35 |
| Largest node, MiB | 4,096 | not recorded | 1,028 |
| Steal, s, and the length of the run | | 2,879 in 403 | 566 in 226 |

**Latency and CPU miss their targets.** Steal inflates the latency, and we have no run without it. It is unlikely to explain the CPU time, which was higher in the run with less steal.
In the shorter run, nodes took 82% of that time. Calls had a p99 of 35 ms to awake actors, 41 to sleeping ones and 70 to new ones.
