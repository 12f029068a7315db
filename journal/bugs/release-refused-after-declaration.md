# A release straight after a declaration was refused

**How it showed.** In `TestEveryKindOfFaultUnderLoad`, on an overloaded machine, one datacenter was still rejoining after a power cut when two others were lost. The declarations passed.
The `berth restore release` that followed at once failed with `no_majority`, and the actors stayed held.

**Cause.** The third survivor had been waiting for the lost datacenters, and voted again only a moment after the declarations. A release asked each shard once.

**Fix.** While a majority of the datacenters are in reach, the node repeats the question until the command's 9 s are up (`node/admin/backup.go: holdShard`). In a cut it still refuses at once.

**Test.** `TestAReleaseWaitsForASurvivorThatIsAboutToServe`, in `internal/node/admin`, which failed before.

**Cost.** A release that cannot succeed, though a majority is in reach, takes 9 s to say so.
