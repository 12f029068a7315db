# State that has left a datacenter stayed in its files

**Found by** a reading of the documents, which gave it as a limit.

**Cause.** A move deletes the state in the store, which rewrites its files only when it needs to.

**Fix.** A node outside a list runs the scrub that ends a namespace's deletion, once each of its own replicas shows that list as met (`node/scrub_lists.go`). That is saved after the deletes, in the same log, so no replica is scrubbed too early.
`scrubbed.json` notes the lists that are done, so a node that restarts or was away catches up. A namespace that was created with its list needs no scrub.

It compacts 32 MiB at a time, as a node that is short of space does, and does not begin while the reserve is in use.

Having the command ask the nodes, as a deletion does, was not built. It would wait for up to an hour, and for every node, though the state can no longer be read by then.

**Cost.** Each node outside rewrites its store once for each change of a list, and once after the upgrade for earlier ones. There is one more file, which earlier releases ignore.

**Not covered,** by reading only: an actor that a late claim creates outside, after all of a node's shards have met the list. It is moved in, and what it wrote meanwhile waits for a compaction.

**Test.** `TestStateLeavesTheFilesOutsideAList`. It takes 20 s, so it runs only in the soak.
