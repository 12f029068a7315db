# A removal that was forgotten shuts out the node that remembers it

**Fixed for the case that was seen.** A tester of the operator's tools suspected it, and a tester of recovery reproduced it on real processes. No data was lost by it.

**How it shows.** A datacenter of four nodes is cut off, and the operator removes node 1. Before that ends, nodes 1 to 3 lose their disks, and node 4 goes off.
The datacenter recovers without node 4, and knows nothing of the removal. The operator removes node 2. When node 4 returns, it links to no node of any datacenter, and is never ready.
`berth status` says only that it does not answer. The other three serve, and node 2 waits to leave. Node 4 joins once it is started on an empty disk.

**Cause.** Shard 0 puts a datacenter's changes of its nodes in one order, but only on that datacenter's disks. Together the two rosters leave two active nodes, which `Cluster.Merge` refuses, and a node links only to one whose roster it can merge.
By reading, two nodes that are added in the same way get the same number, and their rosters do not merge either. Nor would the others link to the datacenter, if they heard from node 4 before they heard of the second removal.

**Fix.** A roster may have too few active nodes if over three are not removed, so two removals that are both under way merge. Both nodes keep their replicas until one is added, as `berth status` asks.
The rule looks only at the roster, so the order of the news does not matter. No removal begins or ends while too few are active. Nodes take such a roster only after `berth upgrade finish`, since 0.2.0 refuses it.

**What stays.** A forgotten removal that had ended, if it leaves too few nodes, and two additions with one number. The first two of these were built, run on the rosters of each case, and taken out. The third was only considered.

- `Merge` accepted too few active nodes, as long as three were not removed, since a leaving node waits for three others anyway. Only a new removal still needed three active ones. The first test below passed.
  But if the forgotten removal had ended, the merged roster had node 1 as removed, which would stop a node that holds replicas again, and tell the operator to delete its folder. That risks data, and the bug only costs a wait.
  Two removals that had both ended, and two additions, still did not merge. An older build would refuse the merged roster, and so every node that had it.
- `Merge` also refused to learn of a removal that left too few active nodes. That spared node 1. But whether a roster merged then depended on what a node had heard before: one that had only missed an ordinary removal refused the merged roster, which is a new split.
- A change could wait until other datacenters have saved it. A datacenter that is cut off could then not remove a node.

**Tests.** `TestRostersMergeThoughARemovalWasForgotten` in `internal/cluster`. `TestRostersMergeThoughAnAdditionWasForgotten` is expected to fail. The case was not run again on real processes.
