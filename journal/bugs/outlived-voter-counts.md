# A disk that was known to be old passed for a whole one

**How it showed.** One voter came back on a disk from before the shard had begun again from empty disks, and an operator said that a second was off. The third lacked the last commits of those two.
The shard went on from it, reported no loss, and counted its epoch as complete.

**Cause.** A takeover knew the first disk for one from an earlier life, and did not choose it. But it still counted that voter among those that can account for what they acknowledged, since its log was not empty.

**Fix.** It now counts as an empty disk does (`store/takeover.go: accountedFor`).

**Test.** `TestVoterFromAnEarlierLifeAccountsForNothing` in `internal/store`.

**Cost.** With two such disks, or one and a node that is off, `--cut-off` no longer serves the shard, which waits for the heal.
