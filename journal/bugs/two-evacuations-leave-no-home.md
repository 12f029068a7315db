# Two evacuations at once closed every datacenter that ran a kind

**How it showed.** An outside test of growth evacuated both datacenters with hosts of a kind at once. Both commands went ahead, and every first call failed.

**Cause.** The check ran once, on a status. The change was then proposed against whatever version came next.

**Fix.** The check is of shard 0's record, and the proposal replaces only that version (`node/admin/closure.go: changeClosure`). A node that has yet to hear of the namespaces refuses, where it used to see no lists.

**Test.** `TestOfTwoEvacuationsThatWouldLeaveAKindNoHomeOneIsRefused`.

**Cost.** None.
