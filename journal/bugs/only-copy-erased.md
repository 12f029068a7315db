# The only copy of acknowledged writes was erased

**How it showed.** A shard went on from an old disk and a stale one. The third machine came back with the missing commits, reported the loss, and erased them.
If it had only one more write than the others, Raft overwrote that, and nothing was reported. A second corrupt store also replaced the first in `corrupt/`.

**Cause.** A replica that entered a new epoch compared only what it *knew* to be committed with that epoch's history, and kept nothing in either case.
A replica hears of a commit only with a later entry, so its last entries may have been acknowledged without its knowing.

**Fix.** `store/setaside.go`. Before a replica follows a history that lacks any batch in its log, it copies itself to `set-aside-shard-N` in the node's data folder. So does one whose log disagrees with its leader's.

- The copy is a Pebble checkpoint of the shard and the end of the log. It is made in `scratch/` and renamed, and nothing of the replica changes until that is durable.
- Without room for it the replica stays as it is, out of the shard, and `/readyz` says why.
- The log names the folder, and `berth status` names it until an operator deletes it. Berth never deletes one, nor a corrupt store.
- `berth backup salvage` makes ordinary backups from such a folder, and names the actors that the lost entries wrote to.
- A restore leaves alone an actor that seems intact or newer. That is how one looks if only the last write was lost, or if the shard served before the loss showed. `berth restore --overwrite` is the operator's word for one such actor (`shard/home/overwrite.go`).

A takeover begins from the newest log of all the voters, so a restart or a power cut sets nothing aside unless a node was left out.

| Option | Why not |
|---|---|
| Export the shard to a file | It needs as much room as the shard, and minutes, during which a new epoch may be waiting for this voter. |
| Keep only the lost entries | They mean nothing without the state that they were applied to. |
| Tell actors of a last write that may be lost | With intact disks it was never acknowledged, and [nothing tells the two cases apart](../late-witnesses.md#the-last-write). The operator is told instead, who knows whether a disk was old. |

**Tests.** In `internal/store`: `TestTheOnlyCopyOfAcknowledgedWritesIsNotErased`, `TestTheOnlyCopyOfTheLastWriteIsSetAside`, `TestTheOnlyCopyOutlivesPowerCutsWhileItIsSetAside`, `TestAFullDiskKeepsTheOnlyCopyUntilItCanBeSetAside`
and `TestRestartsAndPowerCutsSetNothingAside`. `TestAnIntactActorIsOverwrittenWhollyAndOnce` in `internal/shard`. `TestWritesThatWereSetAsideCanBeRestored` follows the runbook on a cluster.
`TestCorruptTableIsNeverServed` demanded that an earlier corrupt store be deleted, and now demands that it be kept. That replacement was checked independently, and is as strict.
`TestShardsWithLargeValuesAreSetAsideTogether`, `TestASalvagedActorHasAllItsPages` and `TestAnOverwriteOutlastsChangesOfLeaderAndMoves` came from the same review, which also found [another way to lose the only copy](founded-twice.md).

**Cost.** A copy shares its files with the store at first, and takes up to the shard's size once those have been replaced. A node that is over half full may then have no room to catch up until the copy is moved.
A machine that was vouched to be off after a power cut under load often comes back with an entry that nobody acknowledged. That too leaves a folder, and a warning.
On a file system without hard links the files are copied.
