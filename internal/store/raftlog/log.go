// Package raftlog is the one synced log that all of a node's Raft groups share, so
// that one fsync serves them all and nothing in it is ever rewritten.
//
// The log is a row of numbered segment files, each a row of frames. A frame is one
// write: it starts on a block of its own, has a checksum, and is synced before the
// next is begun. So a crash can tear only the last, and a bad frame anywhere else is
// corruption. So is a bad last frame that is known to have been synced (end.go).
// Memory holds where each entry is, and the entries not yet applied.
//
// A Log belongs to one goroutine. Write.Run, Read.Run, MakeBlank and RemoveSurplus wait for the disk, and may run on others.
package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/wire"
)

// A frame, little-endian, padded with zeros to a whole block:
//
//	checksum of the rest (4) | length of the records (4) | sequence number (8) | records
//
// A record is a kind, a shard and the varints named here.
const (
	entryRecord = iota + 1 // term, index, length, and then the data; it replaces any entries from that index on
	hardRecord             // the fields of Hard, in order
	resetRecord            // term, index: the log is empty, and goes on from here
	basesRecord            // a count, and that many terms and indexes: see Shard.EarlierBases

	headerSize = 16
	blockSize  = 4096

	// A buffer over maxIdleBuffer is given up once so many writes in a row have had no need of it. If it went at once, a busy
	// store would grow it again for each frame, on its only thread. That delay makes the next frame as large, and so never ends.
	maxIdleBuffer, idleWrites = 4 << 20, 256
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// frameChecksum covers the segment's number, so that what a recycled file held before is never valid.
func frameChecksum(salt, segment uint32, frame []byte) uint32 {
	return crc32.Update(salt^segment, castagnoli, frame[4:])
}

func wholeBlocks(n int) int { return (n + blockSize - 1) / blockSize * blockSize }

// Log gathers the records of all shards into writes.
type Log struct {
	disk         *disk.Disk
	segmentBytes int
	shards       []*Shard
	files        files
	end          endFile

	// The frame being filled, and where it will go.
	frame    []byte
	sequence uint64
	segment  uint32
	offset   int

	spare    []byte
	small    int // writes since the last that took over half of maxIdleBuffer
	writing  bool
	marked   bool   // the disk says that the log has been written to, or the write under way will make it
	durable  uint64 // the last sequence number synced
	oldest   uint32 // the first segment still needed
	released uint32 // oldest, as of the last write
}

// Shard returns one shard's part of the log.
func (l *Log) Shard(shard wire.Shard) *Shard { return l.shards[shard] }

// Durable returns the number of the last write that has been synced.
func (l *Log) Durable() uint64 { return l.durable }

// Newest returns the number of the segment being filled.
func (l *Log) Newest() uint32 { return l.segment }

// record starts a record, and a frame for it if need be.
func (l *Log) record(kind byte, s *Shard, fields ...uint64) {
	if len(l.frame) == 0 {
		l.beginFrame()
	}
	l.frame = append(l.frame, kind, s.id)
	for _, f := range fields {
		l.frame = binary.AppendUvarint(l.frame, f)
	}
	s.written = l.sequence
}

func (l *Log) beginFrame() {
	l.frame = append(l.frame, make([]byte, headerSize)...)
	if l.offset >= l.segmentBytes {
		l.segment, l.offset = l.segment+1, 0
	}
	if l.offset > 0 {
		return
	}
	// Each segment repeats the hard states, so that only entries keep older segments alive.
	for _, s := range l.shards {
		if s.hard != (Hard{}) {
			s.recordHard()
		}
		if len(s.earlierBases) > 0 {
			s.recordBases()
		}
	}
}

// Write is one frame on its way to the disk.
type Write struct {
	files    *files
	end      *endFile
	frame    []byte
	sequence uint64
	segment  uint32
	offset   int
	oldest   uint32
	unmarked bool
}

// Due reports whether Cut would return a write.
func (l *Log) Due() bool { return !l.writing && len(l.frame) > 0 }

// Cut returns all that has been recorded since the last write. It returns nil if that is nothing, or if the last write is not Done.
func (l *Log) Cut() *Write {
	if !l.Due() {
		return nil
	}
	w := &Write{files: &l.files, end: &l.end, frame: l.frame, sequence: l.sequence, segment: l.segment, offset: l.offset, oldest: l.oldest}
	w.unmarked, l.marked = !l.marked, true
	l.released = l.oldest
	l.offset += wholeBlocks(len(l.frame))
	l.sequence++
	l.frame, l.spare, l.writing = l.spare[:0], nil, true
	return w
}

// Run writes and syncs the frame. The log must not be used after a failure.
func (w *Write) Run() error {
	size := len(w.frame)
	binary.LittleEndian.PutUint32(w.frame[4:], uint32(size-headerSize))
	binary.LittleEndian.PutUint64(w.frame[8:], w.sequence)
	binary.LittleEndian.PutUint32(w.frame, frameChecksum(w.files.disk.Salt, w.segment, w.frame))
	w.frame = append(w.frame, make([]byte, wholeBlocks(size)-size)...)
	if err := w.files.write(w.segment, w.offset, w.frame); err != nil {
		return err
	}
	if w.unmarked {
		if err := w.files.disk.MarkUsed(); err != nil {
			return err
		}
	}
	if err := w.end.note(w.sequence); err != nil {
		return fmt.Errorf("noting the end of the log: %w", err)
	}
	// Not before now: it may be this frame that supersedes what the old segments hold.
	w.files.release(w.oldest)
	return nil
}

// Done notes that a write has Run.
func (l *Log) Done(w *Write) {
	l.writing, l.durable = false, w.sequence
	if l.small++; len(w.frame) > maxIdleBuffer/2 {
		l.small = 0
	}
	if cap(w.frame) <= maxIdleBuffer || l.small < idleWrites {
		l.spare = w.frame
	}
}

// Trim forgets the entries in the segments before oldest, whose files will be reused.
func (l *Log) Trim(oldest uint32) {
	if oldest <= l.oldest {
		return
	}
	l.oldest = oldest
	for _, s := range l.shards {
		s.trim(oldest)
	}
}

// Segments counts those that are still needed.
func (l *Log) Segments() uint32 { return l.segment - l.oldest + 1 }

// Release has trimmed segments become spares soon. Only a write does that, and a node whose disk is full may have nothing else to write.
func (l *Log) Release() {
	if l.released < l.oldest && len(l.frame) == 0 {
		for _, s := range l.shards {
			if s.hard != (Hard{}) {
				s.recordHard()
				break
			}
		}
	}
}

// Close closes the log, dropping whatever has not been written.
func (l *Log) Close() error { return errors.Join(l.files.close(), l.end.close()) }
