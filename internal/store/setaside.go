package store

import (
	"errors"

	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/store/raftlog"
)

// A replica may return with entries that the shard went on without. If it knew them to be committed it is dropped, and
// otherwise Raft overwrites them. But a replica hears of a commit only later, so those too may have been acknowledged,
// and in both cases this may be the last copy. So before anything is changed, the replica is copied to a folder of its own,
// which Salvage reads. The copy shares the data's files by hard links, so it needs little time, and at first little room.
//
// A takeover begins from the newest log of all the voters, so restarts and power cuts leave no such entries
// unless a node was left out.

// settingAside is a replica's part in that.
type settingAside struct {
	copying     bool
	copiedUntil raftlog.Position // the end of the log that was last set aside
	lacksRoom   int              // ticks for which a copy that was put off for lack of room is taken to be wanted still
}

// exceeds reports whether the replica may have a batch that a history lacks, and up to which entry the history is known to agree.
func (r *replica) exceeds(history ancestry) (keptUntil uint64, exceeds bool) {
	if r.log.End() == history.base {
		return history.base.Index, false
	}
	var at, kept raftlog.Position
	for index := r.log.End().Index; index > 0; index-- {
		term, _ := r.log.Term(index) // the loop ends at the base, whose term is known
		if term != at.Term {
			kept, _ = history.endOf(epochOf(term))
		}
		at = raftlog.Position{Term: term, Index: index}
		switch {
		case !kept.Before(at):
			return index, exceeds
		case index == r.log.Base():
			return 0, true
		}
		exceeds = exceeds || !r.log.Empty(index)
	}
	return 0, exceeds
}

// readyToFollow reports whether the replica has nothing to lose by following a history. If it has, that is set aside
// meanwhile, and the caller must try again later.
func (r *replica) readyToFollow(history ancestry) bool {
	if r.copiedUntil == r.log.End() {
		return true
	}
	keptUntil, exceeds := r.exceeds(history)
	if exceeds {
		r.setAside(keptUntil, func() {})
	}
	return !exceeds
}

// setAside copies the replica, and calls then once the copy is durable. If the disk has no room for that, it does neither.
// Raft must have nothing under way, unless then drops the replica.
func (r *replica) setAside(keptUntil uint64, then func()) {
	n := r.node
	// The entries that were lost are copied even if they have been applied, since they show which data they concern.
	after := max(r.log.Base(), min(keptUntil, r.applied.Index))
	needed := n.state.Buffered() + int64(r.log.BytesAfter(after))
	if n.space.known() && n.space.free-needed < flushFree {
		if r.lacksRoom == 0 {
			n.Log.Error("the disk has no room to set aside entries that the shard went on without: this replica waits", "shard", r.shard, "dir", n.Dir)
		}
		r.lacksRoom = lapseTicks
		return
	}
	r.depose()
	r.held, r.touched, r.answering = nil, false, nil
	r.installing, r.copying, r.lacksRoom = true, true, 0
	var (
		log, end = r.log.Copy(after), r.log.End()
		folder   string
	)
	n.start(bulkLane, task{
		run: func() (err error) {
			folder, err = n.disk.CopyShard(disk.Copy{Shard: r.shard, KeptUntil: keptUntil}, func(to *disk.Disk) error {
				return errors.Join(n.state.CopyTo(to, r.shard), log.WriteTo(to))
			})
			return err
		},
		done: func() {
			r.installing, r.copying, r.copiedUntil = false, false, end
			n.Log.Error("set aside a replica with writes that the shard went on without, and that may have been acknowledged: "+
				"`berth backup salvage` reads it", "shard", r.shard, "folder", folder)
			then()
		},
	})
}

// SetAside lists the folders that may hold the only copy of some commits, until an operator removes them: copies of
// replicas that had entries which their shards went on without, and stores that were corrupt. It may wait for the disk.
func (s *Store) SetAside() (copies, corrupt []string) { return s.node.disk.SetAside() }
