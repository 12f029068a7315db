package raftlog

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
)

// A sync that makes its file longer waits for the file system's journal, and takes several times as long as one that overwrites.
// A shard's replicas all grow their logs at the same time, so no quorum hides that. A busy log therefore keeps one file of
// zeros ready, for when it has no old segment to reuse. That file is in the folder which is emptied at each start.

const (
	blankName = "blank"
	// blankStep is how much of it goes to the disk at a time, so that the log's own syncs never wait behind much.
	blankStep = 256 << 10
)

func (f *files) blankPath() string { return f.disk.Path(disk.Incoming, blankName) }

// GrowWithZeros says whether a new segment that was no blank is filled with zeros ahead of its frames. Any goroutine may call it.
func (l *Log) GrowWithZeros(on bool) { l.files.noZeros.Store(!on) }

// HasBlank reports whether a blank segment is ready.
func (l *Log) HasBlank() bool { return l.files.hasBlank.Load() }

// MakeBlank makes one, and there must be none. It waits for the disk, and may run on another goroutine, one call at a time.
// Lack of room is no error, since the log can do without a blank.
func (l *Log) MakeBlank() error {
	f := &l.files
	file, err := f.disk.FS.Create(f.blankPath(), vfs.WriteCategoryUnspecified)
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	} else if err != nil {
		return err
	}
	var w directWriter
	w.use(file)
	_ = file.Preallocate(0, int64(f.segmentBytes)) // it only keeps the file in one piece
	zeros := make([]byte, min(blankStep, f.segmentBytes))
	for offset := 0; offset < f.segmentBytes && err == nil; offset += len(zeros) {
		if err = w.writeAt(zeros, offset); err == nil && (!w.direct || offset+len(zeros) >= f.segmentBytes) {
			err = file.SyncData()
		}
	}
	err = errors.Join(err, file.Close())
	f.hasBlank.Store(err == nil)
	if errors.Is(err, syscall.ENOSPC) {
		return f.disk.FS.Remove(f.blankPath())
	}
	return err
}
