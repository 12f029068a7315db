# The simulator did not see that damage had emptied a datacenter

Both seeds use the real store, and in both Berth was right. The fault that damages disks can leave all of a shard's empty. Unlike a wipe, that shows in the simulator's copy of the data only once the store commits again.

**Seed 1444763574067936: "no progress".** The datacenter was cut off until the end, so its store had not started when the operator gave the last release. Its loss was reported four seconds later.
A release covers no later loss, so its actors stayed held. The operator now waits until every store runs (`test/sim/recovery.go: healAll`). That wait has the usual limit, so it adds a requirement, and removes none.

**Seed 9043483138659467: "held for a restore, with no hold in force".** A leader on empty disks ended its rejoin just as it lost its quorum. It refused calls as `held_for_restore`, which was true and retryable, but no disk had the hold yet.
The checker took holds to begin when a wipe is made, or else when a disk shows one. A history that begins again from nothing now counts as a wipe does (`test/sim/history.go: replaceHistory`). No other loss excuses that answer.

Both are in `TestSeedsThatOnceFailed`. Both changes were checked independently.
