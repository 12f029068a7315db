# Suspicions about the store, and what the reviews did not reach
<!-- topic: Knowing that it is right -->

The review of the store ended with four leads. This is what became of each. None of the fixes costs speed.

| Suspicion | Verdict | Test |
|---|---|---|
| A corrupt store is kept on the same disk, so its refill may never fit, and the advice is to delete it only once the node is ready. | **Real, and the advice is fixed.** The error in `berth status` said to delete none of the node's files. It now names the folder to move away, and the log and the guide say so too. Berth still deletes nothing, since the folder may have the only copy of some writes. So the node waits for an operator, as on any full disk. That is a [known issue](bugs/corrupt-store-blocks-refill.md). | A case of `internal/node/status/testdata/problems.txt` |
| A snapshot's chunk with a value near 8 MiB is refused for ever on a small node. | **Real, and [fixed](bugs/large-frame-never-leaves.md).** | `TestTheLargestValueLeavesAConnectionThatHasNoBacklog` |
| An operator's vouch counts ticks, and so outlasts a freeze. | **No longer so.** It is timed on the clock of leases, which runs during a freeze. | `TestWordLapsesWhileItsNodeIsFrozen` |
| A failure to write Pebble's manifest is a panic, and not a wait for room. | **Not so for a write that finds the disk full:** that waits below Pebble, and is repeated once there is room. **So for a failed sync, for any other error, and for a full disk while the node stops.** That is left as it is. A sync that has failed must not be repeated, and the guarantees say that such an error ends the process. To the data it is a crash, and the next start waits for room. | `TestAWriteOfTheManifestWaitsForRoom`, and for the crash `TestNoPowerCutPassesForCorruption` |
| After that panic the node does not recover by itself. | **Not so,** if something starts it again, as the units in `deploy/` do. Each sync of the manifest was failed in turn, in a real process that started, flushed and compacted. It ended each time, and the next start had every acknowledged write. A failed sync while a snapshot is installed was not tried. | `TestAFailedSyncOfTheManifestCostsOneRestart` |
| The next start reads an edit of the manifest that is only in the system's cache, and deletes the files that it replaced. A power cut then leaves a manifest that names them. | **Not so.** Pebble writes and syncs a new manifest as it opens, before it deletes anything. It does so only because it finds its own empty log file: with that removed, the test fails. | `TestAPowerCutAfterAnUnsyncedManifestLosesNothing` |

## What the reviews did not reach

The runs of the simulator had their plans changed by hand, and are not kept. None of this ran on real processes.

| Subject | What was done | Result |
|---|---|---|
| Moves whose long snapshots are interrupted | `TestMovesOutlastFaultsInTheirSnapshots` cuts one direction of a link, or freezes, crashes or wipes a node, while a snapshot is part of the way through. 800 seeds, with about 6,900 such faults. | Nothing found |
| One-way cuts in the middle of a move | 300 seeds of the simulator with the real store, mostly of four or five nodes, with moves and troubled links once or twice a second. The roster's code was only read. | Nothing found |
| A lost datacenter's old disks return | 1,500 seeds with the model of the store. In about half, disks that had served were started again after the declaration, amid other faults, and were then emptied. Old and new disks side by side were only read. | Nothing found |
| One node to a datacenter, and 3, 4 or 6 datacenters | 1,500 seeds, with and without the real store, and with each feature in turn. | One seed had [backups that crowded each other out](bugs/backups-crowd-each-other-out.md), before the second fix of that |
| The TypeScript client's retries | Read, over HTTP and over frames, beside `internal/sdkcore/attempt`. | [A wait for a token outlasted the deadline](bugs/token-wait-outlasts-deadline.md) |
| TypeScript hosts in a rollback, a restore or on a full disk | Their sessions, witnesses, loads, lost state, quotas and fences were read beside `internal/sdkcore/host`. | No difference that matters |
| A host's token runs out | Read, in both SDKs. | Nothing lost. [A dial waited for a source that hung](bugs/dial-waits-for-token.md). |
