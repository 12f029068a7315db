package raftlog

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/wire"
)

// copyWriteBytes is the size of a Copy's writes and segments.
const copyWriteBytes = 4 << 20

// Empty reports whether an entry that the log has holds no data.
func (s *Shard) Empty(index uint64) bool { return s.places[index-s.base.Index-1].size == 0 }

// Copy is a shard's hard state and its last entries, as they were at one moment.
type Copy struct {
	from   *disk.Disk
	shard  wire.Shard
	hard   Hard
	after  Position
	places []place
	recent []pb.Entry // the last of those, which may not be on the disk yet
}

// Copy captures the entries after an index that is within the log. The log must not be trimmed until WriteTo has returned.
func (s *Shard) Copy(index uint64) *Copy {
	term, _ := s.Term(index)
	after, places := Position{term, index}, s.places[index-s.base.Index:]
	recent := s.recent[max(0, len(s.recent)-len(places)):]
	return &Copy{s.log.disk, s.id, s.hard, after, slices.Clone(places), slices.Clone(recent)}
}

// WriteTo makes the copy the log of an empty store. It waits for the disk, and may be called on another goroutine.
func (c *Copy) WriteTo(d *disk.Disk) (err error) {
	l, err := Open(d, d.Shards, copyWriteBytes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	from, to := reader{disk: c.from}, l.Shard(c.shard)
	defer from.close()
	to.SetHard(c.hard)
	to.Reset(c.after)
	firstRecent := len(c.places) - len(c.recent)
	for i, p := range c.places {
		e := pb.Entry{Term: p.term, Index: to.End().Index + 1}
		if i >= firstRecent {
			e.Data = c.recent[i-firstRecent].Data
		} else if e.Data, err = from.read(p); err != nil {
			return fmt.Errorf("entry %d of shard %d: %w", e.Index, c.shard, err)
		}
		to.Append([]pb.Entry{e})
		if len(l.frame) >= copyWriteBytes {
			if err := l.sync(); err != nil {
				return err
			}
			to.Applied(to.End().Index)
		}
	}
	return l.sync()
}

// sync writes all that has been recorded.
func (l *Log) sync() error {
	w := l.Cut()
	if w == nil {
		return nil
	}
	defer l.Done(w)
	return w.Run()
}
