package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
)

// A log that has lost its last frames looks like one whose last write was torn. So a file beside it has the number of the last
// frame that was synced. It is written before anything in that frame is acknowledged, and as a rule synced only now and then: a power cut
// leaves an earlier number, as does a release that does not know the file. See journal/bugs/damaged-log-end-loses-writes.md.
const endName = "end"

// endFile is the writing side of that file.
type endFile struct {
	disk     *disk.Disk
	file     vfs.File // nil until the log's first write
	unsynced atomic.Bool
	exact    bool // see Log.KeepEndExact
}

func encodeEnd(d *disk.Disk, sequence uint64) []byte {
	record := binary.LittleEndian.AppendUint64(make([]byte, 0, 8+crc32.Size), sequence)
	return binary.LittleEndian.AppendUint32(record, crc32.Update(d.Salt, castagnoli, record))
}

func (e *endFile) note(sequence uint64) (err error) {
	first := e.file == nil
	if first {
		if e.file, err = e.disk.FS.OpenReadWrite(e.disk.Path(endName), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	switch _, err = e.file.WriteAt(encodeEnd(e.disk, sequence), 0); {
	case err != nil:
		return err
	case first:
		return errors.Join(e.file.Sync(), disk.SyncDir(e.disk.FS, e.disk.Path()))
	case e.exact:
		return e.file.SyncData()
	}
	e.unsynced.Store(true)
	return nil
}

func (e *endFile) close() error {
	file := e.file
	if e.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// KeepEndExact has each write wait for a second sync, of its note. It must come before the first write.
func (l *Log) KeepEndExact() { l.end.exact = true }

// SyncEnd makes the note of the log's end durable. It waits for the disk, and may run on another goroutine until Close.
func (l *Log) SyncEnd() error {
	if !l.end.unsynced.Swap(false) {
		return nil
	}
	return l.end.file.SyncData()
}

// CheckEnd returns ErrCorrupt if the log lacks a write that it is known to have synced. A damaged note proves nothing, and costs no data.
func (l *Log) CheckEnd() error {
	record, err := disk.ReadFile(l.disk.FS, l.disk.Path(endName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || len(record) < 8 {
		return err
	}
	if synced := binary.LittleEndian.Uint64(record); synced > l.durable && bytes.Equal(record, encodeEnd(l.disk, synced)) {
		return disk.Corruptf("the end of %s is missing or damaged: it has %d writes, and had %d", l.disk.Path(disk.Log), l.durable, synced)
	}
	return nil
}
