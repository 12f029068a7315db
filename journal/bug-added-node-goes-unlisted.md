# Two commands that added nodes at once left one out of `cluster.json`

**How it showed.** A tester of the core saw it once: `berth node add` succeeded, and `berth cert issue` then did not know the node. With three such commands at once on one folder, 6 of 15 nodes were left out. No data was lost.

**Cause.** Each command read the file, changed it and wrote it back.

**Fix.** `node add` and `node remove` lock the folder for that (`provision/add.go: lockFolder`). The same run then listed all 15.

**Test.** `TestCommandsThatChangeTheManifestAtOnceLoseNoChange`, which failed 20 times in 20 without the lock.

**Cost.** None.
