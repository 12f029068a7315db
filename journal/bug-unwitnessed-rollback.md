# A rollback that leaves no witness is not noticed

**How it showed.** A datacenter is cut off, and takes writes. All its processes die, and all its disks go back to before those writes. It then serves without them, and nobody is told.

**Cause.** Two runs look alike. In one the writes were made, and in the other the power failed before them. Every disk, every process and every other datacenter is in the same state in both.

**Still open.** No protocol can tell them apart, short of acknowledging no write without another datacenter, which P5 rules out. The windows that could be closed have been: [one bad disk](bug-one-bad-disk.md) and [two beside a running replica](bug-two-old-disks.md).
What is left needs both disks that hold a write to go back, and every witness to be gone.
If those disks are empty, the shard can at least see that it may lack commits, and `berth status` then warns for 24 hours that a loss cannot be ruled out. If they are old copies it cannot: that would be a warning after every power cut.

A disk that is known to be from an earlier life [counts as an empty one](bug-outlived-voter-counts.md) for that warning.

**One window could still be closed.** A running host is no witness of a write if its `Saved` was lost, the caller's reply was not, and the disks go back before the host has repeated its Save ([why](bug-spliced-state.md)).
To that host, an honest power cut before the commit looks the same. So nothing can close it but holding every reply and post until the host has heard of the commit.
That was tried for replies, by having the host release them, as it does with one replica (`Replied` in `home/state.go`). The test below then passes.
It has not been kept. It leaves posts as they are, which need a confirmation that the host protocol lacks. It adds a hop to every write. And it leaves riders and tickets unused in the home, the gateway and both SDKs, from which they would have to be removed.

**Tests.** `TestWritesMadeInACutAreKeptOrTheirLossIsTold`, in `e2e`, and `TestAHostWitnessesTheLastWriteThoughOneFrameIsLost`, in `internal/shard`, are expected to fail.

**Cost.** None.
