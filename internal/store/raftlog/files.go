package raftlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
)

const (
	// A sync that only overwrites is much cheaper than one that must also journal a new length.
	// So old segments are reused, and a new one is grown with zeros well ahead of its frames.
	spareSegments = 12
	growBytes     = 256 << 10

	segmentName = "%010d.log"
)

// files is the writing side of the log.
type files struct {
	disk         *disk.Disk
	segmentBytes int
	segments     []uint32 // on disk, in order
	oldest       uint32   // those before it may be reused

	file vfs.File // the last segment, once it has been written to
	size int
}

func segmentPath(d *disk.Disk, segment uint32) string {
	return d.Path(disk.Log, fmt.Sprintf(segmentName, segment))
}

func (f *files) write(segment uint32, offset int, frame []byte) error {
	if offset == 0 {
		if err := f.begin(segment); err != nil {
			return fmt.Errorf("starting a log segment: %w", err)
		}
	}
	if end := offset + len(frame); end > f.size {
		f.size = max(end, min(end+growBytes, f.segmentBytes))
		frame = append(frame, make([]byte, f.size-end)...)
	}
	if _, err := f.file.WriteAt(frame, int64(offset)); err != nil {
		return fmt.Errorf("writing the log: %w", err)
	}
	if err := f.file.SyncData(); err != nil {
		return fmt.Errorf("syncing the log: %w", err)
	}
	return nil
}

func (f *files) begin(segment uint32) (err error) {
	if err := f.close(); err != nil {
		return err
	}
	var file vfs.File
	path := segmentPath(f.disk, segment)
	if f.spare(0) {
		file, err = f.disk.FS.ReuseForWrite(segmentPath(f.disk, f.segments[0]), path, vfs.WriteCategoryUnspecified)
		f.segments = f.segments[1:]
	} else {
		file, err = f.disk.FS.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	f.file, f.segments = file, append(f.segments, segment)
	info, err := file.Stat()
	if err != nil {
		return err
	}
	f.size = int(info.Size())
	// Reserving the room lets the node notice a full disk before a write does. Not every file system can.
	_ = file.Preallocate(0, int64(f.segmentBytes))
	return f.syncDir()
}

func (f *files) spare(i int) bool { return i < len(f.segments) && f.segments[i] < f.oldest }

// release allows the segments before oldest to be reused, and deletes those beyond a number of spares. Each is deleted
// durably, so that no crash leaves a hole in the row. That takes time, so unless space is short only one goes with each write.
func (f *files) release(oldest uint32, spares int) error {
	f.oldest = oldest
	for f.spare(spares) {
		path := segmentPath(f.disk, f.segments[0])
		f.segments = f.segments[1:]
		err := errors.Join(f.disk.FS.Remove(path), f.syncDir())
		if err != nil || spares == spareSegments {
			return err
		}
	}
	return nil
}

func (f *files) syncDir() error { return disk.SyncDir(f.disk.FS, f.disk.Path(disk.Log)) }

func (f *files) close() error {
	file := f.file
	if f.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
