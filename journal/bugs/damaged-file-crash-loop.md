# A damaged file crashed its node at every start

**How it showed.** With a blob file missing or cut short, a table cut short, or a bad `origins.json`, a node ended at every start and was never rebuilt. One flipped bit in `origins.json` made both healthy peers stop, and ask to be emptied.

**Cause.** A node rebuilds only on `ErrCorrupt`. Pebble does not mark several of its complaints as corruption. Version 2.1.7, the latest, panics on a blob file that it cannot open, and on a bad block in one that it is rewriting.
The JSON files beside the store had no checksum.

**Fix.** `store/state/damage.go` has most of it.

- Any failure to open Pebble is corruption, unless the system refused something, such as room or rights. So is an I/O error on a read of any of the store's files,
  if the file still cannot be read once the node has stopped. At first one error was enough, so storage that three nodes share could have cost all their stores by failing for a moment.
  A longer failure still could. So the store is also kept if a new file cannot be written and read back past the kernel's cache (`store/readprobe.go`). The node then ends at each start until its storage works.
- Every blob file must be there at the start. Its footer is checked whenever Pebble opens it, and all its blocks before Pebble rewrites it. Pebble is then given a plain error, on which it does not panic.
- `origins.json`, `roster.json` and `blocked.json` have checksums. If one is damaged, the store is set aside and refilled, since those files say what it may be used for.

The check before a rewrite knows how a blob file's index is laid out, and the category that Pebble gives to the rewrite's output. Its test fails if a later Pebble changes either.

**Tests.** `TestEveryDamagedFileIsReportedAsCorruption`, `TestABadBlockThatABlobRewriteFindsIsReportedAsCorruption`, `TestAnUnreadableSectorIsCorruption` and `TestNoFlippedBitChangesWhatASavedFileSays`.
`TestOnlyAReadThatFailsAgainCostsTheStore`, `TestStorageThatReadsNothingDoesNotCostTheStore`, `TestARefusalByTheSystemIsNotCorruption` and `TestNoPowerCutPassesForCorruption` show what is not taken for damage.
On a cluster, in the soak: `TestANodeWithADamagedFileIsRebuilt`, `TestANodeWithADamagedOriginsFileCatchesUp` and `TestOneDamagedDiskDoesNotStopItsPeers`.

**Cost.** A blob file is read twice when it is rewritten, usually from the page cache the second time. The JSON files have a new format, and damage to one costs a whole refill.
A block that goes bad between the check and the rewrite still ends the process once. The next attempt finds it.
