# A power cut just as a shard is founded passes for a loss

It could happen only before the shard has served anybody, so nothing is lost.

**How it shows.** Two or three of a new shard's replicas restart after its first leader's empty entry, and before its first write. That is a window of about two commits.
With one replica, any restart before the first write does it. The next leader is Suspect and finds no data, just as after empty disks.

- If that happens in a minority of datacenters, each rejoins and serves. It reports a loss, and shows a hold that covers no actor, until `berth restore release`.
- If it happens to one shard in most datacenters, that shard never serves, and says that a new cluster must be created. The cluster must then be created again.

**Cause.** A replica counts as a founder only until it hears of an entry. After that a restart of most replicas needs a takeover, and a takeover's epoch is Suspect.

**Tried.** One line in `store/epoch.go: suspect` ends it: a leader is not Suspect if its disk is a founder's, and its history has no write. The store's tests pass with that, and it was not kept.
The same is true of a founder that was off from the start, once the other two disks have been emptied. That shard has lost everything, and the store would no longer say so.
The directory's check of a founding would still find the loss, but by reading, as one of old disks: its actors would not be held for a restore. That would be worse than this bug.

A second attempt asked instead that the epoch be complete and its history have no write. That closes the case above, and the test below passed. It was not kept either.
Let one founder be off since the first entry, a second come back on a copy from that moment, and the third be emptied. The epoch is complete, every write is gone, and the leader was not Suspect.
`TestDisksFromBeforeTheFirstWriteAreSuspectBesideAnEmptyOne` failed with that attempt, and now guards against it.

**Fix.** A founder that starts in its first epoch with nothing but empty entries drops them, and is a founder again (`store/refound.go`). The shard is founded anew only if every voter says so, as before.
That needs no new kind of epoch, and no message: to its peers the disk is a copy from a moment earlier, which the protocol allows for. An emptied disk is no founder's, so the two cases above stay Suspect.

**Tests.** `TestAFoundingOutlivesAPowerCutBeforeTheFirstWrite` and `TestAFoundingOutlivesAPowerCutAtAnyStep`, in `internal/store`.

**Cost.** None.
