# Two commands that added nodes at once left one out of `cluster.json`

**How it showed.** A tester of the core saw it once: `berth node add` succeeded, and `berth cert issue` then did not know the node. With three such commands at once on one folder, 6 of 15 nodes were left out. No data was lost.

**Cause.** Each command read the file, changed it and wrote it back.

**Fix.** `node add` and `node remove` lock the folder for that (`ops/provision/add.go: lockFolder`). The same run then listed all 15.

**Test.** `TestCommandsThatChangeTheManifestAtOnceLoseNoChange`, which failed 20 times in 20 without the lock.

**Cost.** None.

**Attacked.** A reviewing model read every command that writes in the folder. The `berth token key` commands [had the same race](withdrawn-key-comes-back.md), and now take the lock.
`berth cert issue` changes no file that it has read, though two at once for one node could leave the key of one with the certificate of the other. That was not tried. `berth dev` locks a file in the folder, so it keeps no command waiting.
