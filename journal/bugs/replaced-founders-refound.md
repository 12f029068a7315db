# Once a shard's founders had been replaced, empty disks founded it again

**How it showed.** A tester of the operator's tools replaced a datacenter's three nodes one at a time, and then started the new ones on empty disks.

- No actor was held. The first call wrote to empty state, and a restore then refused to overwrite that.
- After a declaration of loss, the empty replacement said that it had data from before the declaration, and never served.
- With one of the nodes off, `berth dc vouch --off` did not help, since "a new shard starts only with all the nodes".
- With two such datacenters emptied, each counted as a witness of bindings. A destroyed actor came back, and a key got a second ID.

**Cause.** The store took a shard for a new one if no voter's disk said otherwise. An empty disk knows only the voters that the shard starts out with.
Once those had been replaced, no node was a voter by its own account, so nothing said otherwise. The epoch was not Suspect, and the directory began as a new cluster's does.
Its peers then showed it a loss, but it had counted beats by then, and only a shard with no beat is taken to be empty.

**Fix.** A founding needs evidence: a disk that `--create` made, and the same from all three voters that this disk names (`store/rejoin.go: mayBeNew`).
Anything else on empty disks is an ordinary loss. That also covers one founder's first disk beside two empty added nodes, and two emptied spares whose three founders are off.

A search for similar mistakes found two more.

- **A disk that names removed voters.** Beside an empty disk, it took the shard over without the third node, which had taken the place of one of them and had the only copy.
  Any missing node now counts as a voter in that case, so the shard waits for it or for an operator (`store/takeover.go: lacksVoter`).
- **`--create` on disks that replace lost ones,** or copies from before the first start. The store cannot tell those from a new cluster's, and the first and last symptoms above followed.
  A shard that is shown a loss before it is [founded](../founders.md) has never served from these disks. It now forgets its beats, and rejoins as an empty one (`shard/directory/founding.go: forgetBeatsIfEmpty`).

**An attack on the fix.** A tester of recovery showed two holes in that last part, on real processes. Both need `--create` on replacement disks, which the runbook forbids.

- **A restart before the first word from a peer.** The shard had taken a life by the time that it was shown the loss, and so counted as founded. Its actors were not held.
  The rule now asks whether it has ever served (`hasServed`), and applies whenever the loss shows. Nor does such a shard serve on an operator's word, since it has no actors.
- **It was a witness until it had been shown its loss.** Two of three datacenters were emptied, one with `--create`, and the third had missed a destroy and a create. The other empty one counted the first answer of the marked one.
  A destroyed actor came back, and a key got a second ID. Now a peer that has never served is no witness if a datacenter to which it has told no beat has heard one (`onlyMarkedAsNew`).
  A new cluster's shards still count for each other, or a restart during the first start would leave them waiting for ever (`TestANewClusterOutlivesRestartsBeforeItIsFounded`).
  A first version compared the beats, which go on rising, and a new cluster with one unmarked datacenter never started (`TestANewClusterStartsThoughOneDatacenterIsNotMarkedAsNew`).

Nothing else showed in first starts with late, paused, restarted or unmarked nodes, in datacenters of one to five, or in a power cut after the removal of a dead founder.
The same tester found [leftover-copy-prevents-hold](leftover-copy-prevents-hold.md) and [forgotten-removal-splits-rosters](forgotten-removal-splits-rosters.md), which this fix did not cause.

**A review of those two changes.** A developer who had not written them found no new cluster that waits for ever, and no wrong answer.
That was by reading, in 600 new seeds of the cluster's simulator, and on real processes: nine more first starts with late, paused, restarted or unmarked nodes, and the case of the marked witness, which waited.

**Why the simulators missed it.** Both moved replicas, but neither added or removed a node, so every first voter was there to say that its disk was empty.
The store's simulator now replaces one to three founders before three of its families of faults. Without the fix, 8 of the 12 seeds of `TestLossIsNeverHiddenAfterFoundersAreReplaced` fail.
The cluster's simulator still has a fixed list of nodes.

**Tests.** `internal/store/replaced_founders_test.go` and `internal/shard/marked_as_new_test.go`.

**Cost.** A takeover from a disk that names a removed voter waits for every node, or for `--off`. No format or message changes.
