# A release could cover a loss that nobody had seen

It is what [hold-comes-too-late](hold-comes-too-late.md) left.

**How it showed.** A shard came back on empty disks, began to rejoin, and was cut off. An operator ran `berth restore release`, meaning another loss. After the heal that shard's actors were not held.
They started afresh, and the first write of each shut its backup out of a plain restore.

**The cause.** A release covered every life that had been met. A shard takes its new life when its rejoin begins, and reports a loss only when that ends.

**The fix.** A release covers only the declarations, and the lives that have served, which their beats show (`shard/directory/hold.go: livesSoFar`). A life that serves has reported its loss, and `berth status` shows that.
This replaces the rule by which a shard took another life if it found its own released.

**Tests.** `TestAReleaseCoversNoLossOfAShardThatIsCutOffInItsRejoin` and `TestAReleaseCoversNoLossThatIsYetToBeFound` in `internal/shard`.

**Cost.** None. A rejoin no longer needs a second survey after a release.

**Limit.** A release covers what has been reported when it is run, and cannot know when the operator last read the status. A datacenter's name confines it to that datacenter's losses.
