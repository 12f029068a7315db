# A deleted `origins.json` was taken for an empty one

**How it showed.** A machine of a datacenter that was declared lost was started beside its replacement, and its `origins.json` was gone. It was not refused, and its store talked to the replacement's, whose log it could overwrite.

**Cause.** A new node has no such file either, so a missing one meant that the disk was from no life. The node wrote the file again from its store, but each link is judged only once, and the first are made before that.

**Fix.** Without the file, a node reads its origins from its store and the whole of its log, before it makes any link (`node/origins.go: loadOrigins`, `store/open.go: Preview`). That also covers a crash before the file was first written.
Counting the store as damaged would have been shorter. But three nodes that had all lost the file would then have set three good stores aside.

**Test.** `TestADiskFromALostLifeIsReplacedThoughItsOriginsFileIsGone` in `internal/node`. It now fails where it returned early, which was checked independently.

**Cost.** A start without the file reads the log twice.
