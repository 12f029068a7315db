package raftlog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/store/disk"
)

const (
	// A sync that only overwrites is much cheaper than one that must also journal a new length.
	// So old segments are reused, and a new one is grown with zeros well ahead of its frames.
	spareSegments = 2
	growBytes     = 256 << 10

	segmentName = "%010d.log"
)

// files is the writing side of the log.
type files struct {
	disk         *disk.Disk
	segmentBytes int

	mu       sync.Mutex // never held while waiting for the disk
	segments []uint32   // on disk, in order
	oldest   uint32     // those before it may be reused
	taking   bool       // the first is being renamed or deleted

	hasBlank atomic.Bool
	noZeros  atomic.Bool
	fresh    atomic.Bool // see Log.ReuseSegments

	last directWriter // has no file until a segment has been written to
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
	end := offset + len(frame)
	if end > f.size && !f.noZeros.Load() {
		f.size = max(end, min(end+growBytes, f.segmentBytes))
		frame = append(frame, make([]byte, f.size-end)...)
	}
	if err := f.last.writeAt(frame, offset); err != nil {
		return fmt.Errorf("writing the log: %w", err)
	}
	if err := f.last.file.SyncData(); err != nil {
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
	if spare, ok := f.takeFirst(func() bool { return f.spare(0) && !f.fresh.Load() }); ok {
		defer f.taken()
		file, err = f.disk.FS.ReuseForWrite(spare, path, vfs.WriteCategoryUnspecified)
	} else if f.hasBlank.Load() {
		defer f.hasBlank.Store(false) // only once the new name is durable may the old one be used again
		file, err = f.disk.FS.ReuseForWrite(f.blankPath(), path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = f.disk.FS.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	f.last.use(file)
	f.mu.Lock()
	f.segments = append(f.segments, segment)
	f.mu.Unlock()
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

// release allows the segments before oldest to be reused.
func (f *files) release(oldest uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.oldest = oldest
}

// takeFirst takes the first segment out of the row, if allowed says so. The caller calls taken once that is durable.
// Until then no other can be taken, so that no crash leaves a hole in the row.
func (f *files) takeFirst(allowed func() bool) (path string, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.taking || !allowed() {
		return "", false
	}
	path = segmentPath(f.disk, f.segments[0])
	f.segments, f.taking = f.segments[1:], true
	return path, true
}

func (f *files) taken() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.taking = false
}

func (f *files) surplus(usual int) bool {
	if usual == 0 {
		return f.spare(0)
	}
	return f.spare(spareSegments) && len(f.segments) > usual+spareSegments
}

// HasSurplus reports whether there are more files than a log of the usual number of segments can reuse. If that is 0, all spares are surplus.
func (l *Log) HasSurplus(usual int) bool {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	return l.files.surplus(usual)
}

// RemoveSurplus deletes one such file.
func (l *Log) RemoveSurplus(usual int) error {
	f := &l.files
	path, ok := f.takeFirst(func() bool { return f.surplus(usual) })
	if !ok {
		return nil
	}
	defer f.taken()
	return errors.Join(f.disk.FS.Remove(path), f.syncDir())
}

func (f *files) syncDir() error { return disk.SyncDir(f.disk.FS, f.disk.Path(disk.Log)) }

func (f *files) close() error {
	file := f.last.file
	if f.last.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
