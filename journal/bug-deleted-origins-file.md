# A deleted `origins.json` is taken for an empty one

**Open.** A damaged file [leads to a rebuild](bug-damaged-file-crash-loop.md). A missing one does not.

**How it shows.** A machine of a datacenter that was declared lost is started beside its replacement, and its `origins.json` is gone. It is not refused, and its store talks to the replacement's, whose log it could overwrite.

**The cause.** A new node has no such file either, so `cluster.LoadFile` returns nothing for it. The node writes the file again from its store, but each link is judged only once, and the first are made before that.

**What a fix needs.** The file could be written before the store is created, so that a store without it counts as damaged. That has not been tried.

**Until then,** delete no single file from a data folder, and empty the disks of a lost datacenter before its machines can reach the others.

**Test.** `TestADiskFromALostLifeIsReplacedThoughItsOriginsFileIsGone` in `internal/node` is expected to fail. It shows that the link is accepted. No loss of data has been reproduced.
