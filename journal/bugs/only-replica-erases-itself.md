# An only replica erased its intact data if one small file was missing

**How it showed.** In a datacenter of one node, with the newest log segment missing or empty, the node started and erased the shard. With Pebble's empty `marker.manifest` file missing, it deleted every table.

**Cause.** Data from a later epoch than the log was taken for a drop that a crash had interrupted. And Pebble, when it is opened for writing, deletes whatever its manifest does not name, before Berth had compared the data with the log.
A manifest that was cut short did the same.

**Fix.** A drop is recorded in the hard state (`Hard.Dropping`), and only a recorded one is finished at a start. That also finishes those that the guess missed, whose old data passed for a snapshot.
`store/open.go: checkData` opens Pebble read-only first, and compares each shard with the log. Any mismatch is `ErrCorrupt`, with no file changed.
An only replica then refuses to start, and says that `berth backup salvage` reads its data. Any other is set aside and refilled.

**Tests.** `TestAnOnlyReplicaIsNotErasedWhenTheEndOfItsLogIsLost`, `TestOpeningADamagedStoreDeletesNoData`, `TestOpeningAStoreWithAShortManifestDeletesNoData`, `TestADropThatWasInterruptedIsFinished` and `TestAnOnlyReplicaWhoseLogIsDamagedCanBeSalvaged`.

**Cost.** One more byte in each hard state, which changes the log's format. Pebble is opened twice at a start. An only replica with such damage waits for an operator.
