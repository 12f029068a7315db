package store

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"berth.dev/berth/internal/store/raftlog"
)

// A new shard's first entry is its leader's empty one. After a power cut just then, a takeover would be Suspect and find no data,
// as if all had been lost. So a founder that starts with nothing but such entries forgets them, and may found the shard again.
// To the others its disk is a copy from a moment earlier, which any disk may be.

// maxEmptyEntries is more elections than a founding takes.
const maxEmptyEntries = 16

// interruptedFounding reports whether this is a founder's disk, of the shard's first epoch, that has never held a write.
func (r *replica) interruptedFounding() bool {
	end := r.log.End().Index
	first := r.node.disk.Founder && r.hard.Members.At.Index == 0 && (r.epoch() == 0 || r.founded())
	if !first || end > maxEmptyEntries || r.applied.Written != 0 || r.hard.Loss != 0 || r.applied.Loss != 0 {
		return false
	}
	unapplied, err := r.log.Entries(r.applied.Index+1, end+1, math.MaxUint64)
	return err == nil && !slices.ContainsFunc(unapplied, func(e pb.Entry) bool { return len(e.Data) > 0 })
}

// resumeFounding must come before the replica tells anyone of its log.
func (r *replica) resumeFounding() {
	r.firstStart = true
	if r.log.End().Index > 0 || r.behind() {
		r.hard.Floor, r.hard.CommitFloor, r.hard.Dropping = raftlog.Position{}, raftlog.Position{}, true
	}
}
