# A release can cover a loss that nobody has seen

**Open.** It is what [hold-comes-too-late](bug-hold-comes-too-late.md) left.

**How it shows.** A shard comes back on empty disks, begins to rejoin, and is cut off. An operator runs `berth restore release`, meaning another loss. After the heal that shard's actors are not held.
They start afresh, and the first write of each shuts its backup out of a plain restore.

**The cause.** A release covers the lives that are known when it is made, and the shard took its new life before the cut. It takes another if it knows of the release by the end of its rejoin, but here it hears of it only afterwards.

**What a fix needs.** A rejoin that is about to report a loss would have to read the latest release from a majority first. That has not been tried.

**Until then,** give the release a datacenter's name, and release only while all the shards of that datacenter serve.

**Test.** `TestAReleaseCoversNoLossOfAShardThatIsCutOffInItsRejoin` in `internal/shard` is expected to fail.
