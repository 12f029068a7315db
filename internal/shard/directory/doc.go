// Package directory answers "which actor is this key, and where is its home?" for one shard in one datacenter. It is pure,
// and lives for one leader's term.
//
// Each key has a sequence of versions, each decided once by package consensus. The directory keeps the last decided one,
// which is the key's binding. It guarantees that its copy of a binding only ever goes forward, that an answer is as fresh as
// its query needs, and that a shard which may have forgotten its votes casts none until it has made up for that.
//
//   - binding.go reads and writes the local copy. A kv.Cache and filter.go spare the store most of those reads.
//   - query.go answers questions, from the local copy where that is fresh enough. read.go asks a majority where it is not.
//   - version.go runs the consensus on the next version, and finishes one that hangs. undecided.go bounds how many are in flight.
//     offer.go has a voter make the claims of a datacenter that has no vote.
//   - peer.go is what is known of each other datacenter.
//   - feed.go spreads decisions, and catches up on those that were missed.
//   - lease.go and mark.go keep the local copy of other homes' bindings fresh enough for get-or-create.
//   - catalog.go knows which actor names and methods each datacenter runs, and lists.go tells the others.
//   - rejoin.go and survey.go bring back a shard that may have lost data. changelog.go keeps that survey short, and
//     quorum.go lets it end without every datacenter.
//   - witness.go finds out whether it did lose data. vouch.go lets it serve on an operator's word meanwhile.
//   - founding.go checks that a shard whose disks say that it is new has never run before.
//   - declare.go gives up on a datacenter that will not come back, and lost.go deals with what it leaves behind.
//     afterloss.go makes up for its feed.
//   - takeover.go gives all of a lost home's actors their next version at once, and inheritance.go works that out for one.
//     census.go makes it safe, and heir.go proposes it.
//   - failover.go is the lease without which an actor that fails over does not run. failover_end.go says when to end one, and
//     failover_homes.go counts those actors, and knows when a copy of their state may be missing.
//   - grow.go takes in a datacenter that is added. voters.go and barrier.go change which ones vote.
//     lineage.go stops a founder whose disks hold decisions that it made alone, and that the others never inherited.
//   - closure.go says which datacenters are being evacuated, and residency.go where else an actor may go. retire.go takes one out for good.
//   - hold.go says which actors that have lost their state wait for a restore.
//   - namespace.go keeps the namespaces' records, and deletion.go erases one that has been deleted.
//   - quota.go counts each namespace's actors and keys, and refuses a create past its quotas.
//   - list.go scans the bindings, for listings and backups.
//
// A datacenter's place in the cluster is its seat. Whoever has the seat begins a new life whenever it may have lost data,
// and the others ignore its earlier lives from then on. See wire.Seat.
//
// # Rejoining after old or empty disks
//
// A survey reads only what the shard has missed, from each peer's change log (changelog.go). If a peer or a host
// remembers more of the shard than its disks do, it has lost data (witness.go), and waits for every datacenter.
// Otherwise it needs only enough serving voters to share one with every majority: three of the other four (quorum.go).
// It surveys the rest when they return, and keeps off the one-round-trip path of a create until then.
//
// A shard that is cut off can serve its own actors on an operator's word, but does not vote (vouch.go). The argument:
// journal/rejoin-quorum.md.
//
// If a witness shows that data was lost, the home keeps its state, and records only the loss and the date of its disks.
// Each actor's state is marked as older when it is next needed, with the entry that a restore writes
// (shard/home/loss.go). A host that returns later is asked for its beat, which shows a loss if the rejoin left that
// beat out (shard/home/witness.go: askWitness). If the witness came late, every datacenter hears of the loss, and marks
// the actors that have moved to it since (shard/home/late.go). So it does for an actor that also ran in its old home,
// after a false vouch (shard/home/secondcopy.go).
//
// A new cluster's disks do not vouch for themselves either: a quorum of other datacenters must confirm that a shard has
// never run (founding.go). The founders draw its first epoch as a takeover would, and only if all three have disks that
// --create made.
//
// # A lost datacenter
//
// It looks the same as one that is cut off, so only an operator can say that it is lost. The declaration is a number
// that only rises, the first life that is not lost, so it needs no consensus and shards that are rejoining can take
// part. A shard's check passes once a majority has reported that it does not hear the datacenter (declare.go). No shard
// saves it before all have checked it, and none refuses after that (node/declare.go). Every message that tells of a
// life carries it.
//
// Its actors are then orphans. Most go to the datacenter that has their copies, by a takeover (takeover.go). Whichever
// datacenter next needs any other gives it a home that runs its kind, with its ID. The
// survivors survey each other, since the lost feed may have reached only some (lost.go). Nodes of one datacenter
// compare the lives that their disks are from before their stores talk, so a lost datacenter's disk cannot overwrite
// its replacement's (node/origins.go).
//
// Package recovery brings their state back.
//
// # Adding a datacenter, and changing the voters
//
// The first shard decides a new datacenter's place in the roster. It has no vote, and rejoins from empty disks
// (grow.go; see journal/adding-a-datacenter.md). Each shard decides its own voters. During a change every quorum needs
// a majority of both sets (voters.go). The change ends once every datacenter has passed the barrier: it holds each
// decision that the old voters made alone (barrier.go; see journal/changing-the-voters.md).
//
// # Deleting a namespace
//
// Every key of a deleted namespace has the same last version, which is never stored. Each shard learns it key by key,
// and deletes the record (deletion.go; see journal/deleting-a-namespace.md). Each node then drops its old log and
// compacts its tables, so that the bytes leave its files (store/scrub.go).
package directory
