package raftlog

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"berth.dev/berth/internal/store/disk"
)

// Outline is Entries without reading anything: each entry's data is a prefix of blank, of the right length.
// The caller knows that hi is within the log.
func (s *Shard) Outline(lo, hi, maxSize uint64, blank []byte) ([]pb.Entry, error) {
	if lo <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	var (
		entries []pb.Entry
		size    uint64
	)
	for index := lo; index < hi; index++ {
		p := s.places[index-s.base.Index-1]
		size += uint64(p.size) + entryOverhead
		if size > maxSize && index > lo {
			break
		}
		entries = append(entries, pb.Entry{Term: p.term, Index: index, Data: blank[:p.size]})
	}
	return entries, nil
}

// Read fetches the data of committed entries. Only Run waits for the disk, and may be called on another goroutine.
type Read struct {
	shard   *Shard
	entries []*pb.Entry
	places  []place
	trimmed bool
	err     error
}

// NewRead returns a Read of no entries.
func (s *Shard) NewRead() *Read { return &Read{shard: s} }

// Add returns a copy of some entries, in which those up to applied will have their data after Run.
func (r *Read) Add(entries []pb.Entry, applied uint64) []pb.Entry {
	s := r.shard
	entries = slices.Clone(entries)
	for i, e := range entries {
		index := e.Index
		if index > applied {
			break
		}
		if index <= s.base.Index {
			r.trimmed = true
		} else if after := s.End().Index - index; after < uint64(len(s.recent)) {
			entries[i] = s.recent[len(s.recent)-1-int(after)] // it may have been carried to a write that is not yet done
		} else {
			entries[i] = pb.Entry{Term: e.Term, Index: e.Index}
			r.entries, r.places = append(r.entries, &entries[i]), append(r.places, s.places[index-s.base.Index-1])
		}
	}
	return entries
}

// Run never fails. A segment may be reused while it is being read, so only Done can tell whether an error is the disk's.
func (r *Read) Run() error {
	from := reader{disk: r.shard.log.disk}
	defer from.close()
	for i, p := range r.places {
		if r.entries[i].Data, r.err = from.read(p); r.err != nil {
			r.err = fmt.Errorf("entry %d of shard %d: %w", r.entries[i].Index, r.shard.id, r.err)
			break
		}
		if i == 0 || r.places[i-1].segment != p.segment {
			from.prefetch(r.places[i:])
		}
	}
	return nil
}

// Done reports whether all the entries have their data. If not, they have been trimmed, or else there is an error.
func (r *Read) Done() (ok bool, err error) {
	if r.err != nil && r.places[0].segment >= r.shard.log.oldest {
		return false, disk.ReadError{Err: r.err}
	}
	return r.err == nil && !r.trimmed, nil
}

// prefetch turns one small read for each entry into a few large ones. Other shards' entries lie between, and are usually wanted too.
func (r *reader) prefetch(places []place) {
	end := places[0].offset
	for _, p := range places {
		if p.segment == r.segment {
			end = p.offset + p.size
		}
	}
	if r.file != nil && end > places[0].offset {
		_ = r.file.Prefetch(int64(places[0].offset), int64(end-places[0].offset)) // only a hint
	}
}
