# In a cluster of four, two emptied datacenters waited for ever

**How it showed.** Two of four datacenters started on empty disks. Both said that too many others were empty, and no create worked anywhere.

**Cause.** A rejoin wanted a majority of datacenters that were not empty. It needs only enough to share one with every majority, and with an even number that is one fewer.

**Fix.** It asks for the smaller number (`shard/directory/rejoin.go`). Clusters of three and five are unchanged, so two emptied datacenters of three still wait, since a binding may have been on only those two.

**Tests.** `TestTwoDatacentersRecoverFromEmptyDisks` in `e2e`. `TestLostDataIsSafe` and its soak now explore four datacenters of which two lose data.

**Cost.** None.
