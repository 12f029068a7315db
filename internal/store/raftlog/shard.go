package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/wire"
)

// entryOverhead is about what an entry costs beyond its data, so that empty ones count towards limits.
const entryOverhead = 16

// Position names an entry.
type Position struct{ Term, Index uint64 }

// Before reports whether a log that ends at p is older than one that ends at q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// Hard is what a replica must remember apart from its entries.
type Hard struct {
	Term, Vote uint64
	Commit     uint64   // entries up to this one are known to be committed; it may lag
	Loss       uint64   // the latest term in which some replica found that committed entries had been lost
	Base       Position // the end of the log from which the present epoch began
	Floor      Position // its log may lack entries that it once acknowledged, until it gets this far; then zero
	Members    Members  // the newest that it has heard of
	Dropping   bool     // its log has been emptied on purpose, and its data has yet to be erased
	Lives      Lives
	// CommitFloor is as Floor, but leaves out the entries that are known not to have been committed.
	CommitFloor Position
	Reported    Witnessed // as in its data, which may be yet to be flushed
}

// Witnessed is the last commits of some replicas that a shard went on without, each of another epoch. The newest is first, and zeros fill the end.
type Witnessed [4]Position

// Append encodes w as varints.
func (w Witnessed) Append(buf []byte) []byte {
	count := slices.Index(w[:], Position{})
	if count < 0 {
		count = len(w)
	}
	buf = binary.AppendUvarint(buf, uint64(count))
	for _, at := range w[:count] {
		buf = binary.AppendUvarint(binary.AppendUvarint(buf, at.Term), at.Index)
	}
	return buf
}

// ReadWitnessed undoes Append, given a function that reads the next varint.
func ReadWitnessed(field func() uint64) (w Witnessed) {
	for i := range min(field(), uint64(len(w))) {
		w[i] = Position{Term: field(), Index: field()}
	}
	return w
}

// Lives says where a replica's data and log stand among all the histories that its shard has had.
type Lives struct {
	First, Last uint64 // as its caller counts them
	Epoch       uint64 // in which the last began
}

// Shard is one shard's entries and hard state. Changes show at once, and are durable when the log's Durable reaches Written.
type Shard struct {
	log     *Log
	id      wire.Shard
	hard    Hard
	base    Position   // of the entry before the first
	places  []place    // of every entry after base
	recent  []pb.Entry // the last few, until they are applied
	trimmed uint64     // the running total, as of the last trim
	written uint64
	carried uint64 // the write to which Carry last moved entries

	earlierBases []Position
}

type place struct {
	term                            uint64
	before                          uint64 // a running total of the sizes of the shard's earlier entries
	segment, offset, size, checksum uint32
}

// Written returns the number of the write that holds the shard's last change.
func (s *Shard) Written() uint64 { return s.written }

// Hard returns the hard state.
func (s *Shard) Hard() Hard { return s.hard }

// SetHard changes the hard state.
func (s *Shard) SetHard(h Hard) {
	if h != s.hard {
		s.hard = h
		s.recordHard()
	}
}

func (s *Shard) recordHard() {
	h := &s.hard
	s.log.record(hardRecord, s, h.Term, h.Vote, h.Commit, h.Loss, h.Base.Term, h.Base.Index, h.Floor.Term, h.Floor.Index,
		h.Lives.First, h.Lives.Last, h.Lives.Epoch, h.CommitFloor.Term, h.CommitFloor.Index)
	s.log.frame = h.Members.Append(h.Reported.Append(s.log.frame))
	var dropping byte
	if h.Dropping {
		dropping = 1
	}
	s.log.frame = append(s.log.frame, dropping)
}

// EarlierBases returns what Hard.Base was in the epochs that led to the present one, oldest first. The caller must not change it.
// It is not part of Hard, which is written again with most entries.
func (s *Shard) EarlierBases() []Position { return s.earlierBases }

// SetEarlierBases replaces those, and keeps the slice.
func (s *Shard) SetEarlierBases(bases []Position) {
	s.earlierBases = bases
	s.recordBases()
}

func (s *Shard) recordBases() {
	fields := []uint64{uint64(len(s.earlierBases))}
	for _, base := range s.earlierBases {
		fields = append(fields, base.Term, base.Index)
	}
	s.log.record(basesRecord, s, fields...)
}

// End returns the position of the last entry.
func (s *Shard) End() Position {
	if len(s.places) == 0 {
		return s.base
	}
	return Position{s.places[len(s.places)-1].term, s.base.Index + uint64(len(s.places))}
}

// Append adds entries, in place of any from the first one's index on.
func (s *Shard) Append(entries []pb.Entry) {
	if len(entries) == 0 {
		return
	}
	first, end := entries[0].Index, s.End().Index
	if first <= s.base.Index || first > end+1 {
		panic(fmt.Sprintf("raftlog: entry %d does not fit (%d, %d]", first, s.base.Index, end))
	}
	replaced := int(end + 1 - first)
	s.places = s.places[:len(s.places)-replaced]
	s.recent = append(s.recent[:max(0, len(s.recent)-replaced)], entries...)
	l := s.log
	for _, e := range entries {
		l.record(entryRecord, s, e.Term, e.Index, uint64(len(e.Data)))
		s.add(placeOf(e.Term, l.segment, l.offset+len(l.frame), e.Data))
		l.frame = append(l.frame, e.Data...)
	}
}

func placeOf(term uint64, segment uint32, offset int, data []byte) place {
	return place{term, 0, segment, uint32(offset), uint32(len(data)), crc32.Checksum(data, castagnoli)}
}

func (s *Shard) add(p place) {
	p.before = s.Total()
	s.places = append(s.places, p)
}

// Total is a running total of the entries' sizes, which trimming does not change.
func (s *Shard) Total() uint64 {
	if len(s.places) == 0 {
		return s.trimmed
	}
	last := s.places[len(s.places)-1]
	return last.before + uint64(last.size) + entryOverhead
}

// Base returns the index of the entry before the first.
func (s *Shard) Base() uint64 { return s.base.Index }

// BytesAfter returns the size of the entries after index that the log still has.
func (s *Shard) BytesAfter(index uint64) uint64 {
	if i := max(index, s.base.Index) - s.base.Index; i < uint64(len(s.places)) {
		return s.Total() - s.places[i].before
	}
	return 0
}

// LastBytes returns the lowest index after which the log has at most so many bytes.
func (s *Shard) LastBytes(bytes uint64) uint64 {
	total := s.Total()
	return s.base.Index + uint64(sort.Search(len(s.places), func(i int) bool { return total-s.places[i].before <= bytes }))
}

// Forget drops the entries up to index, which a restart must not need.
func (s *Shard) Forget(index uint64) {
	s.forget(int(min(max(index, s.base.Index), s.End().Index) - s.base.Index))
}

// Carry writes the entries after index again, so that they no longer keep old segments alive.
func (s *Shard) Carry(index uint64) error {
	entries, err := s.Entries(index+1, s.End().Index+1, math.MaxUint64)
	s.Append(entries)
	s.carried = s.written
	return err
}

// Reset empties the log, to go on from a snapshot that is already durable.
func (s *Shard) Reset(to Position) {
	s.base, s.places, s.recent = to, nil, nil
	s.log.record(resetRecord, s, to.Term, to.Index)
}

// Applied frees the memory of the entries up to index, which must be durable.
func (s *Shard) Applied(index uint64) {
	if done := len(s.recent) - int(s.End().Index-index); done > 0 && s.carried <= s.log.durable {
		s.recent = slices.Delete(s.recent, 0, done)
	}
}

// SegmentAfter returns the first segment needed to keep every entry after index.
func (s *Shard) SegmentAfter(index uint64) uint32 {
	if i := max(index, s.base.Index) - s.base.Index; i < uint64(len(s.places)) {
		return s.places[i].segment
	}
	return s.log.segment
}

func (s *Shard) trim(oldest uint32) {
	s.forget(sort.Search(len(s.places), func(i int) bool { return s.places[i].segment >= oldest }))
}

func (s *Shard) forget(n int) {
	if n > 0 {
		s.trimmed = s.Total()
		s.base = Position{s.places[n-1].term, s.base.Index + uint64(n)}
		s.places = s.places[n:]
		if n > len(s.places) { // or else a later append frees them
			s.places = slices.Clone(s.places)
		}
	}
}

// FirstIndex is part of raft.Storage.
func (s *Shard) FirstIndex() (uint64, error) { return s.base.Index + 1, nil }

// LastIndex is part of raft.Storage.
func (s *Shard) LastIndex() (uint64, error) { return s.End().Index, nil }

// Term is part of raft.Storage.
func (s *Shard) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.Index:
		return 0, raft.ErrCompacted
	case index == s.base.Index:
		return s.base.Term, nil
	case index > s.End().Index:
		return 0, raft.ErrUnavailable
	}
	return s.places[index-s.base.Index-1].term, nil
}

// Entries is part of raft.Storage. If the disk fails it panics with a disk.ReadError, as Raft cannot take the error.
func (s *Shard) Entries(lo, hi, maxSize uint64) ([]pb.Entry, error) {
	next := s.End().Index + 1
	if lo <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	if hi > next {
		return nil, raft.ErrUnavailable
	}
	var (
		entries     []pb.Entry
		size        uint64
		firstRecent = next - uint64(len(s.recent))
		r           = reader{disk: s.log.disk}
	)
	defer r.close()
	for index := lo; index < hi; index++ {
		p := s.places[index-s.base.Index-1]
		if size += uint64(p.size) + entryOverhead; size > maxSize && index > lo {
			break
		}
		if index >= firstRecent {
			entries = append(entries, s.recent[index-firstRecent])
			continue
		}
		data, err := r.read(p)
		if err != nil {
			panic(disk.ReadError{Err: fmt.Errorf("entry %d of shard %d: %w", index, s.id, err)})
		}
		entries = append(entries, pb.Entry{Term: p.term, Index: index, Data: data})
	}
	return entries, nil
}

// reader reads entries back, keeping one segment open.
type reader struct {
	disk    *disk.Disk
	segment uint32
	file    vfs.File
}

func (r *reader) read(p place) ([]byte, error) {
	if p.size == 0 {
		return nil, nil
	}
	if r.file == nil || r.segment != p.segment {
		r.close()
		file, err := r.disk.FS.Open(segmentPath(r.disk, p.segment))
		if err != nil {
			return nil, err
		}
		r.segment, r.file = p.segment, file
	}
	data := make([]byte, p.size)
	for again := true; ; again = false {
		if _, err := r.file.ReadAt(data, int64(p.offset)); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if crc32.Checksum(data, castagnoli) == p.checksum {
			return data, nil
		}
		// If the kernel read ahead during a direct write, it may have cached the old bytes. That must not condemn a good disk.
		if !again || !Uncache(r.file) {
			return nil, disk.Corruptf("log segment %d fails its checksum at %d", p.segment, p.offset)
		}
	}
}

func (r *reader) close() {
	if r.file != nil {
		_ = r.file.Close() // it was only read
		r.file = nil
	}
}
