# A rollback that leaves no witness is not noticed

**How it showed.** A datacenter is cut off, and takes writes. All its processes die, and all its disks go back to before those writes. It then serves without them, and nobody is told.

**Cause.** Two runs look alike. In one the writes were made, and in the other the power failed before them. Every disk, every process and every other datacenter is in the same state in both.

**Still open.** No protocol can tell them apart, short of acknowledging no write without another datacenter, which P5 rules out. The windows that could be closed have been: [one bad disk](bug-one-bad-disk.md) and [two beside a running replica](bug-two-old-disks.md).
What is left needs both disks that hold a write to go back, and every witness to be gone.
If those disks are empty, the shard can at least see that it may lack commits, and `berth status` then warns for 24 hours that a loss cannot be ruled out. If they are old copies it cannot: that would be a warning after every power cut.

**Tests.** `TestWritesMadeInACutAreKeptOrTheirLossIsTold`, in `e2e`, is expected to fail.

**Cost.** None.
