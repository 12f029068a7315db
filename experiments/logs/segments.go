package main

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/store/raftlog"
	"berth.dev/berth/internal/wire"
)

// segments is Berth's own log.
type segments struct {
	disk *disk.Disk
	log  *raftlog.Log
}

func openSegments(dir string) (raftLog, error) {
	d, err := disk.Open(vfs.Default, dir, disk.Owner{})
	if err != nil {
		return nil, err
	}
	l, err := raftlog.Open(d, groups, segmentBytes)
	return segments{d, l}, err
}

func (s segments) add(group int, e pb.Entry) error {
	shard := s.log.Shard(wire.Shard(group))
	shard.Append([]pb.Entry{e})
	shard.SetHard(raftlog.Hard{Term: e.Term, Commit: e.Index - 1})
	return nil
}

func (s segments) sync() error {
	w := s.log.Cut()
	err := w.Run()
	s.log.Done(w)
	for group := range wire.Shard(groups) {
		shard := s.log.Shard(group)
		shard.Applied(shard.End().Index)
	}
	return err
}

func (s segments) trim(first [groups]uint64) error {
	oldest := s.log.Newest()
	for group, index := range first {
		oldest = min(oldest, s.log.Shard(wire.Shard(group)).SegmentAfter(index-1))
	}
	s.log.Trim(oldest)
	return nil
}

func (s segments) read(group int, from, to uint64) ([]pb.Entry, error) {
	return s.log.Shard(wire.Shard(group)).Entries(from, to, readBytes)
}

func (s segments) close() error { return errors.Join(s.log.Close(), s.disk.Close()) }
