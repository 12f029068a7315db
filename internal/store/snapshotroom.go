package store

import (
	"errors"
	"slices"
	"time"
)

// A receiver learns that a snapshot does not fit only by receiving it until the room runs out. That costs both nodes
// and the network as much as a snapshot that succeeds, so it backs off before it asks again. It does ask again, since
// the shard may have shrunk. It asks at once if it has clearly more room than the last attempt had.
const (
	// The pause is the duration of the failed attempt, doubled for each failure in a row, up to these limits.
	maxBackoffDoublings = 5
	maxBackoffTicks     = int(time.Hour / tickInterval)
)

// ErrNoRoomForSnapshot is wrapped by an error from Ready while a replica needs a snapshot that its disk has no room for.
var ErrNoRoomForSnapshot = errors.New("the disk has no room for a snapshot")

// importCost is what one attempt to receive a snapshot has used.
type importCost struct {
	ticks       int
	bytes       int64
	roomAtStart int64
	outOfRoom   bool // the last chunk was dropped for lack of room
}

// snapshotBackoff spaces out a replica's attempts at a snapshot that does not fit.
type snapshotBackoff struct {
	failures  int   // in a row
	ticksLeft int   // of the pause
	tooLittle int64 // the room that was not enough
}

func (b *snapshotBackoff) fail(cost importCost) {
	b.failures++
	b.ticksLeft = min(cost.ticks<<min(b.failures, maxBackoffDoublings), maxBackoffTicks)
	// The room at the start may be too low, because another shard's failed attempt had yet to delete its files.
	// Its return must not pass for new room, or two such shards would end each other's pauses.
	b.tooLittle = max(cost.roomAtStart, cost.bytes)
}

func (b *snapshotBackoff) tick() { b.ticksLeft = max(0, b.ticksLeft-1) }

func (b *snapshotBackoff) allows(room int64) bool {
	return b.ticksLeft == 0 || room > b.tooLittle+b.tooLittle/8
}

// hasRoomToImport reports whether a snapshot is worth asking for.
func (r *replica) hasRoomToImport() bool {
	return r.node.snapshotFits(0) && r.backoff.allows(r.node.space.writeRoom())
}

// lacksRoomForSnapshot reports whether the replica needs a snapshot, and only its disk is in the way.
func (r *replica) lacksRoomForSnapshot() bool {
	return r.declinedFor > 0 || r.incoming != nil && r.incoming.cost.outOfRoom
}

// noRoomForReplica reports whether no replica should be moved to this node. One that has just been found to have too
// little room must say so, or it would be chosen again, for having the fewest.
func (n *node) noRoomForReplica() bool {
	return slices.ContainsFunc(n.replicas, func(r *replica) bool { return !r.hasRoomToImport() || r.lacksRoomForSnapshot() })
}
