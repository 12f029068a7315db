# Two retired founders served again on images of their machines

**How it showed.** An outside test founded a cluster with two datacenters, added two, and retired the founders. It then started both from images, with no cut. One actor took a write there, and another in the real cluster.

**Cause.** On those images each knows only the other, and they vouch for each other. Nobody dialled a node that had been removed.

**Fix.** If the retired datacenters may once have been a majority, one node of each that is left offers its roster to their addresses every second (`node/retirees.go`). A node that hears it stops. A restarted shard first waits about 3 s for old leases, so that comes before it serves.
No news is taken from a retiree, and nothing is sent to a peer without its certificate.

**What remains.** The images serve while no node of the cluster can reach them at their old addresses. No fix is possible. Take a cluster that never grew, whose machines are put back from the same images: it must serve.
Its nodes have the same disks and files as the retirees, and get the same messages, so both do the same. The retirement's last words are to erase the snapshots.

**Test.** `TestARetiredFounderOnItsOldDiskIsToldToStop`.

**Cost.** In such a cluster, one attempt to connect each second, from each datacenter to each retired node's address, for good.

**Expected to fail,** for what is left: `TestTwoFormerVotersOnImagesGiveNoKeyASecondActor`, in `internal/shard`.
