package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/wire"
)

// Open reads the log back. Each shard that is used must then Resume.
func Open(d *disk.Disk, shards, segmentBytes int) (*Log, error) {
	l, err := OpenWhatIsLeft(d, shards, segmentBytes)
	if err != nil {
		return nil, err
	}
	return l, l.CheckEnd()
}

// OpenWhatIsLeft is Open without CheckEnd.
func OpenWhatIsLeft(d *disk.Disk, shards, segmentBytes int) (*Log, error) {
	segments, err := listSegments(d)
	if err != nil {
		return nil, err
	}
	l := &Log{disk: d, segmentBytes: segmentBytes, files: files{disk: d, segmentBytes: segmentBytes, segments: segments}, end: endFile{disk: d}}
	for id := range shards {
		l.shards = append(l.shards, &Shard{log: l, id: wire.Shard(id)})
	}
	for _, segment := range segments {
		if err := l.replaySegment(segment); err != nil {
			return nil, fmt.Errorf("%s: %w", segmentPath(d, segment), err)
		}
	}
	if l.marked = d.Used(); l.marked && l.durable == 0 {
		return nil, disk.Corruptf("%s has been written to, and is empty", d.Path(disk.Log))
	}
	l.sequence = l.durable + 1
	if len(segments) == 0 {
		return l, nil
	}
	// Writing resumes in a new segment, which leaves a torn frame where it does no harm.
	last := segments[len(segments)-1]
	l.oldest, l.segment = segments[0], last+1

	// A process that was killed leaves writes that can be read, and are not yet durable.
	f, err := d.FS.Open(segmentPath(d, last))
	if err != nil {
		return nil, err
	}
	return l, errors.Join(f.Sync(), f.Close(), l.files.syncDir())
}

func listSegments(d *disk.Disk) ([]uint32, error) {
	names, err := d.FS.List(d.Path(disk.Log))
	var segments []uint32
	for _, name := range names {
		var segment uint32
		if _, err := fmt.Sscanf(name, segmentName, &segment); err == nil && name == fmt.Sprintf(segmentName, segment) {
			segments = append(segments, segment)
		}
	}
	slices.Sort(segments)
	return segments, err
}

// replaySegment looks for a frame at every block. What is not a frame is unwritten, left over or
// torn; or else it is damaged, and then the next frame's sequence number gives it away.
func (l *Log) replaySegment(segment uint32) error {
	data, err := readUncached(l.disk.FS, segmentPath(l.disk, segment))
	if err != nil {
		return err
	}
	skipped := false
	for offset := 0; offset < len(data); {
		frame, sequence, ok := l.frameAt(segment, data[offset:])
		if !ok {
			offset, skipped = offset+blockSize, true
			continue
		}
		if skipped || l.durable != 0 && sequence != l.durable+1 {
			return disk.Corruptf("the write before number %d, at %d, is missing or damaged", sequence, offset)
		}
		if !l.replayFrame(segment, offset, frame) {
			return disk.Corruptf("write number %d is malformed", sequence)
		}
		l.durable = sequence
		offset += wholeBlocks(len(frame))
	}
	return nil
}

func (l *Log) frameAt(segment uint32, data []byte) (frame []byte, sequence uint64, ok bool) {
	if len(data) < headerSize {
		return nil, 0, false
	}
	length := int(binary.LittleEndian.Uint32(data[4:]))
	sequence = binary.LittleEndian.Uint64(data[8:])
	// Most leftovers fail on their sequence number, which spares a checksum over whatever length they claim.
	if length == 0 || length > len(data)-headerSize || l.durable != 0 && sequence-l.durable > math.MaxUint32 {
		return nil, 0, false
	}
	frame = data[:headerSize+length]
	return frame, sequence, binary.LittleEndian.Uint32(frame) == frameChecksum(l.disk.Salt, segment, frame)
}

func (l *Log) replayFrame(segment uint32, offset int, frame []byte) (ok bool) {
	rest, ok := frame[headerSize:], true
	field := func() uint64 {
		v, n := binary.Uvarint(rest)
		rest, ok = rest[max(n, 0):], ok && n > 0
		return v
	}
	for ok && len(rest) > 0 {
		if len(rest) < 2 || int(rest[1]) >= len(l.shards) {
			return false
		}
		kind, s := rest[0], l.shards[rest[1]]
		rest = rest[2:]
		switch kind {
		case entryRecord:
			term, index, size := field(), field(), field()
			if size > uint64(len(rest)) {
				return false
			}
			s.replayEntry(index, placeOf(term, segment, offset+len(frame)-len(rest), rest[:size]))
			rest = rest[size:]
		case hardRecord:
			s.hard = Hard{
				Term: field(), Vote: field(), Commit: field(), Loss: field(),
				Base: Position{Term: field(), Index: field()}, Floor: Position{Term: field(), Index: field()},
				Lives:       Lives{First: field(), Last: field(), Epoch: field()},
				CommitFloor: Position{Term: field(), Index: field()}, Reported: ReadWitnessed(field),
				Members: ReadMembers(field), Dropping: field() != 0,
			}
		case basesRecord:
			s.earlierBases = nil
			for count := field(); count > 0 && ok; count-- {
				s.earlierBases = append(s.earlierBases, Position{Term: field(), Index: field()})
			}
		case resetRecord:
			s.base, s.places = Position{Term: field(), Index: field()}, nil
		default:
			return false
		}
	}
	return ok
}

func (s *Shard) replayEntry(index uint64, p place) {
	if index <= s.base.Index || index > s.End().Index+1 {
		s.base = Position{Index: index - 1} // what came before was trimmed, and its term with it
	}
	s.places = s.places[:index-s.base.Index-1]
	s.add(p)
}

// Check returns ErrCorrupt if the log cannot go with data that has durably reached a position.
func (s *Shard) Check(applied Position) error {
	switch {
	case s.base.Index > applied.Index:
		return disk.Corruptf("the data ends at entry %d, and the log starts after %d", applied.Index, s.base.Index)
	case applied.Index > 0 && s.hard == Hard{}:
		return disk.Corruptf("the data ends at entry %d, and there is no log", applied.Index)
	}
	return nil
}

// Resume fits the log to the position that the shard's data has durably reached.
func (s *Shard) Resume(applied Position) error {
	if err := s.Check(applied); err != nil {
		return err
	}
	switch {
	case s.base.Term == 0 && s.base.Index == applied.Index:
		s.base = applied
	case s.base.Term == 0 && s.base.Index > 0:
		s.forget(1) // to start from an entry whose term is known
	}
	if term, err := s.Term(applied.Index); err != nil || term != applied.Term {
		s.Reset(applied) // a snapshot was installed just before a crash
	}
	return nil
}
